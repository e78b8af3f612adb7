# ethers reports two successes for equal payments that arrive 2 s apart

**Seen.** "ethers reports one success for each payment made, in turn or all at once" counted 34 successes for 17 payments, on a machine with a load of 500. It took 53 s, and usually takes 15.

**Cause.** Eight wallets with one key fetch the same nonce, and sign the same bytes. A copy that reaches a node over 2 s after the commit [gets the original answer](../../docs/api.md#repeats), since a node cannot tell it from a retry.
With the nodes left alone, and only the client and the test's balancer on a core with 70 busy loops, the test failed the same way: 16 for 13. The three extra calls were sent 2.2 s after the first copy. With 15 or 35 loops it passed.
The first failure has no such record, so that it had the same cause is inferred.

**Open.** Any window has this edge. Random signatures, or a nonce for each payment, avoid it. The test is unchanged, and fails if its own client stalls for 2 s.
