# X10: anybody could fill a node's connections
Status: fixed for callers with no key. Open for a client with one

**Found by** reading: it was a known issue of 0.5.0. Idle connections last 11 minutes. Each could also hold 14 KiB of an unfinished head, or 224 MiB in all.

**Cause.** Places went to whoever came first.

**Fix.** A connection is a *stranger* until it carries a client's request. A closed cluster's full node ends its oldest stranger to admit a new connection. While it holds over 88 MiB it keeps only the newest 1,024.
Admission and dismissal take one lock, so no request that has begun is cut. A short idle time for strangers was rejected by reasoning: pools connect long before they send, and a caller can connect again.
The shipped balancer gives one address half of its connections.

**Tests**, seen to fail first: `connections_that_have_shown_no_key_give_way_to_one_that_has` and `unfinished_heads_give_way_when_they_hold_much_memory`.

**Cost.** A few locks for each connection. One address gets 8,192 connections to the shipped balancer.

**What is left.** A client with a key can still take every connection, and their input buffers, as can anybody on an open cluster, or two addresses at the balancer. A balancer's connection carries many clients, so the node would have to end the idle connections of whoever has most. That was not tried.
Expected to fail: `one_client_leaves_another_a_connection`.
