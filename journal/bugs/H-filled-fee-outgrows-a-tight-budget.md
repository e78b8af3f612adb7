# H: twice the fee is not enough for a payment that viem has had filled in
Status: fixed

Found by the tester of the last fixes. viem sent two payments at once with a given gas, from payers who had exactly twice the fee left for the second. 9 and 10 of 40 were refused for `insufficient funds`.
None was with 2.4 times the fee, or on 0.3.0. Nothing is paid wrongly.

**Cause.** [The bound of twice the fee](W2-ten-receipts-for-one-payment.md) left no room for the fifth that viem adds.

A node's one counter also spread every payment over that whole range, though few have an equal.

**Fix.** The bound is 1.6 times the fee, which is under twice with the fifth. And a node counts for each payment, from the lowest number up, so one without an equal is raised by at most 16 wei or 16 gas.

**Tests**, seen to fail first: "viem's second payment at once…" in `tests/clients/retries.test.mjs`, which leaves 1.25 times the fee; `fill::a_payment_that_follows_others_and_has_no_equal_…`;
and `fill::a_payment_that_follows_others_on_their_way_…`, which now adds the fifth.

**Cost.** Up to 1 MB for the counts. A payer left with exactly viem's 1.2 times the fee is still refused, by those 16 wei: equal payments cannot differ for nothing.
