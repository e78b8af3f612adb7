# An unrelated query takes a subscription's past
Status: open

**Found by** the clients tester, as a lead. One part of a program subscribes with a `fromBlock`. Within half a second another sends the same filter to `eth_getLogs`, on the same socket. The past comes only in the query's answer.
Likewise a listener that is joined to another's query, and not its own, repeats or misses any block between the two queries' ends.

**Cause.** [The join](W-listener-from-a-block-leaves-a-gap.md) takes the query for the subscriber's own.

**No fix in the node serves both.** web3.js's `eth.subscribe` sends the same two calls, and merges their answers. Without the join its listener hears each past payment twice.
Joining only calls whose ids look like web3.js's was rejected by reasoning: the manual promises the join to every client, and any other that relies on it would hear events twice.
A subscription with a cursor is never joined, and the manual names that way and a socket of its own.

**Test**, expected to fail: `a_subscription_has_its_past_though_another_user_of_its_socket_queries_the_same`.

## Looked at again
web3.js queries only after it has read the subscription's reply, so a query that comes sooner is not its own. Leaving those unjoined would pass the test, and was rejected by reasoning.
A program written for geth, whose subscriptions have no past, subscribes and then fetches the past, and need not wait between. It sends the test's very bytes, and the manual of 0.5.0 promises it each event once.
An unrelated query a millisecond later would still take the past. Two clients send the same and need different answers, so only a cursor or a socket for each can help.
