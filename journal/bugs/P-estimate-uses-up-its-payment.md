# viem's estimate used up the payment that followed it
Status: partly fixed

**Found by** the independent tester of [W2's fix](../claimed-fills.md), before any release. It ran 19 ordinary viem flows on a chain with fees and on one without. 0.4.0 made all 38 payments, and the fix refused 26 with `not filled in`.

**Cause.** For a local account, viem's `estimateGas` calls `eth_fillTransaction` and keeps only the gas. A program that then sends with that gas and the same fees asks for the same bytes, which the cluster gives once in 10 s.
The estimate's request is the same as a payment's.

**Fix.** A fill whose gas the node raised is claimed apart from one whose caller gives that gas. A caller has that number only from the first answer, or by a chance of one in 65,536. Any number of payments that give it still get it once.

| Rejected by reasoning | Why |
|---|---|
| Keep all estimated fills apart from all given ones | With no room to raise it, the estimate is 21,000, which other callers give too. Two payments would get one receipt |
| Give it twice, and refuse the second *send* with a code that viem throws | A resend of the one real payment would be told that it was not made |
| Claim nothing that the payer cannot afford yet | Its funds may come before the two are sent |

**Cost.** A program that sends a filled payment, and another with its gas and fees copied, signs equal bytes as it did in 0.4.0.

**What is left** is 13 of the 38. Where the first fill had no room, the second is refused for 10 s: an estimate that is given its gas and fees, a nearly empty payer with fixed fees, or a refused payment that is prepared again.
The node gets the same two requests as from two equal payments, and a refusal is better than a false receipt. `prepare: false` avoids it.

**Tests.** `equals::the_gas_that_a_fill_chose_is_good_for_one_payment_that_gives_it`, seen to fail first, and two viem tests in `tests/clients/retries.test.mjs`.
