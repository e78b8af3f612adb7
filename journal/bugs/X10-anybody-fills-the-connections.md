# X10: anybody could fill a node's connections
Status: fixed

**Found by** reading: it was a known issue of 0.5.0. Idle connections last 11 minutes. Each could also hold 14 KiB of an unfinished head, or 224 MiB in all.

**Cause.** Places went to whoever came first.

**Fix.** A connection is a *stranger* until it carries a client's request. A closed cluster's full node ends its oldest stranger to admit a new connection. While it holds over 88 MiB it keeps only the newest 1,024.
Admission and dismissal take one lock, so no request that has begun is cut. A short idle time for strangers was rejected by reasoning: pools connect long before they send, and a caller can connect again.
The shipped balancer gives one address half of its connections.

**Tests**, seen to fail first: `connections_that_have_shown_no_key_give_way_to_one_that_has` and `unfinished_heads_give_way_when_they_hold_much_memory`.

**Cost.** A few locks for each connection. One address gets 8,192 connections to the shipped balancer.

## A client with a key

It could still take every connection, as could anybody on an open cluster, or two addresses at the balancer. So could a stranger that asked for its connection to be closed, and then lingered: it had left the list of strangers.

**Fix.** A connection is charged to the first client that uses it, and a WebSocket to its own. On an open cluster it is its address's until it shows a key.
The last 1,024 go only to a holder that has under an eighth of what is free. The balancer keeps its last 1,024 for addresses with 16 or fewer. A stranger stays one until it has closed.
Ending the largest holder's connections was rejected by reasoning: a newcomer has no name until it speaks, so anybody could then end an honest client's subscriptions.

**Tests**, seen to fail first: `one_client_leaves_another_a_connection`, `on_an_open_cluster_one_address_leaves_another_a_connection` and `a_stranger_that_lingers_after_its_last_reply_still_gives_way`.

**Cost.** One client gets 15,360 connections, not 16,384. One more lock for each connection.

**Limit.** About fifty addresses can still fill an open cluster's node, and 66 the balancer. Nothing tells them from as many honest callers.

**A replaced test.** `connections_leave_a_node_with_a_low_limit_most_of_its_files` filled a node from one address, and so failed for half an hour after this fix, which had not been run against it. Each of its connections now has its own address. Another model checked that the assertions are unchanged.
