# W: a web3.js listener with a `fromBlock` lost or repeated events as it began
Status: fixed

**Found by** the clients' tester. At a few hundred payments a second, 14 of 40 such listeners missed some blocks' events, with no error, and 10 heard some twice.

**Cause.** web3.js sends `eth_getLogs` up to `latest`, and a moment later `eth_subscribe`. Each chose its own newest block, and blocks come every few milliseconds.

**Fix.** A socket remembers where its recent queries ended. A subscription for the same addresses and topics begins just after that (`rpc/src/methods/seams.rs`).

**That was half of it.** The repeats were gone, but 5 to 11 of 40 still lost events. web3.js learns a subscription's id a moment after it reads the reply, and drops the notifications that came in the same read.
A pause before the first would only have made that rarer. So the node sends a ping after the reply, and such a feed waits for its pong.

**What the fix broke.** At first any subscription within 5 s was joined. The tester of the fix listened, fetched past events, heard a payment, stopped and listened again, and heard that payment twice, with all three libraries.
web3.js differs from that in sending both calls before it reads anything. So a ping answers the query too, and a subscription that comes after its pong is not joined.
That ping first followed the query's reply. The next tester restarted a listener during a slow query, and 7 of 60 heard a payment again. It now goes out as the query comes in, before any later block's event.
Forgetting a socket's queries when a subscription ends was the other candidate. It would bring the gap back for a program that replaces one listener with another.

**Tests.** `a_subscription_goes_on_from_a_query_of_its_logs_if_nothing_was_read_between`, and "a listener from an earlier block hears each event once, though payments are made as it begins" in `web3js.test.mjs`.
The second fails with either the join or the wait for the pong left out. The first tester's script lost and repeated nothing in 80 starts, directly and through HAProxy, and the second tester's, which failed on the first fix, exits 0.

**What was left.** `eth.subscribe("logs", { fromBlock })` has the other order: it subscribes, and then queries up to `latest`. Events between the two are heard twice, in 13 of 14 starts under load, as in 0.3.0. Both answers are right, and the node can drop the logs of neither.
That was wrong: the subscription can wait. See [W14](W14-listener-from-a-past-block.md).

**Cost.** One ping for each such query on a socket, and a joined subscription's first event comes one round trip later. A client that answers no ping is joined for 5 s, and waits 2 s. One that stalls for longer than these times is as it was.
