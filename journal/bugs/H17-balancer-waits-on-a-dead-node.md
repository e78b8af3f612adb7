# H17: through HAProxy, calls and WebSockets stayed on a dead node, and large requests were not retried
Status: fixed

**Found by** the clients tester and the wallets tester.

**How it showed.** A payment to a frozen machine hung for 65 s. A WebSocket stayed on a cut-off node for good. A request of over 16 KB, or one whose body came late, got 502 when its node died.

**Cause.** HAProxy keeps the sessions of a server that it has taken out, and retries only what was whole in its buffer. The node closed only sockets with a subscription.

**Fix.** HAProxy ends those sessions, and [its outer pass](../second-tries.md) sends the requests to another node. It waits for the body, in a buffer of 64 KiB. For other balancers,
a node that fails `/health` and has had no block for 10 s closes every WebSocket.

**Tests**, seen to fail first: the three HAProxy tests of `tests/clients/faults.test.mjs`, and `stale::a_node_that_stops_applying_…`. The three scripts exit 0.

**Cost.** It also [cut off the clients of live nodes](H-balancer-cuts-sockets-of-live-nodes.md). A request of over 60 KB is still not retried.
