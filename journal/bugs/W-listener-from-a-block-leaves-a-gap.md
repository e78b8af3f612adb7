# W: a web3.js listener with a `fromBlock` lost or repeated events as it began
Status: fixed

**Found by** the clients' tester. At a few hundred payments a second, 14 of 40 such listeners missed some blocks' events, with no error, and 10 heard some twice.

**Cause.** web3.js sends `eth_getLogs` up to `latest`, and a moment later `eth_subscribe`. Each chose its own newest block, and blocks come every few milliseconds.

**Fix.** A socket remembers where its recent queries ended. A subscription for the same addresses and topics, within 5 s, begins just after that (`rpc/src/methods/seams.rs`).

**That was half of it.** The repeats were gone, but 5 to 11 of 40 still lost events. web3.js learns a subscription's id a moment after it reads the reply, and drops the notifications that came in the same read.
A pause before the first would only have made that rarer. So the node sends a ping after the reply, and such a feed waits for its pong.

**Tests.** `a_subscription_goes_on_from_the_query_of_its_logs_just_before_it` failed before. "a listener from an earlier block hears each event once, though payments are made as it begins", in `web3js.test.mjs`, fails with only the first half.
The tester's script lost and repeated nothing in 80 starts, directly and through HAProxy.

**Cost.** Such a subscription may give events from up to 5 s before it was asked for, and its first comes one round trip later. A client that answers no ping waits 2 s for it. One that stalls for longer than these times is as it was.
