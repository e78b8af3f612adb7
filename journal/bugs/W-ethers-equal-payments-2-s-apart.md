# ethers reports two successes for equal payments that arrive 2 s apart

**Seen.** "ethers reports one success for each payment made, in turn or all at once" counted 34 successes for 17 payments, on a machine with a load of 500. It took 53 s, and usually takes 15.

**Cause.** Eight wallets with one key fetch the same nonce, and sign the same bytes. A copy that reaches a node over 2 s after the commit [gets the original answer](../../docs/api.md#repeats), since a node cannot tell it from a retry.
With the nodes left alone, and only the client and the test's balancer on a core with 70 busy loops, the test failed the same way: 16 for 13. The three extra calls were sent 2.2 s after the first copy. With 15 or 35 loops it passed.
The first failure has no such record, so that it had the same cause is inferred.

**The design orders this answer.** "Of calls with equal bytes that reach a node before it has known of the commit for 2 s, at most one succeeds, and exactly one if nothing fails. […] Later ones get the original answer."
Both calls get one hash, of a transaction that is committed. A node gets the same bytes twice, 2 s apart, just as from a proxy that lost the first reply.

| Other way | Why not, by reasoning |
|---|---|
| A longer window | Any window has this edge, and the design fixes its length |
| Vary `eth_estimateGas`, as [a fill](W2-ten-receipts-for-one-payment.md) is varied | ethers caches the estimate with the nonce, so one wallet would still sign equal bytes. And a program that repeats `sendTransaction` with its nonce, after a lost reply, would get `nonce too low` for a payment that was made, and pay twice |

**The test was wrong**, since it asked for one success however late a copy came. Its balancer now notes when it hands each copy to a node. A second success is excused only if that was 2 s or more after the block's time, which is before any node knew of the commit.
So a slow node excuses nothing, and with no stall the test is as before. "equal payments of which one is sent 2 s late are one, unless each has an id" makes the stall on purpose, and sees that one repeat is counted.

**The manual's advice was of no use to ethers**, which has no random signatures. It now gives `withId`, which works in any library, and that test runs it.
