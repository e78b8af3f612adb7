# W16: an estimate said `execution reverted` for a call that some limit would pay for
Status: fixed

**Found by** the triage of the known issues, where it was [what a fix had left](W-fill-estimates-at-no-price.md).

**Cause.** Gas is bought first. A smart account that spends nearly all its ether fails with too much gas, and with too little, and both look like a revert. The fallback estimated at no price and then
raised the limit by halves. It stepped over a narrow range, and never began if the call reverts at a price of zero, or runs out of gas for want of ether.

**Fix.** The search keeps the price, and lends the sender the cost of the gas. Then more gas never hurts, so bisection works, and it goes to the exact limit. That limit is tried at the true balance.
If it fails, the search runs again at the balance which that limit leaves, three times in all. If none works, the first error is returned.

| Rejected by reasoning | Why |
|---|---|
| Finer steps | No step finds a range of one limit |
| The usual precision of one part in 64 | The answer may be above all that the sender can afford |
| One large loan for every run | The call would see a balance that it can never have, and a sweep would move it |

**Test**, seen to fail first: `execute::an_estimate_finds_the_few_limits_that_a_nearly_empty_account_can_afford` in `crates/rpc/tests/api`. For each of the three ways above, it funds exactly one limit, and then none.

**Cost.** An estimate with a price that fails for any other reason runs twice, as before, and now also if it runs out of gas. One that needs the loan takes up to about 25 more runs a round.
A contract that itself refuses a high `gasleft()` is still reported as reverting, as in geth: only trying every limit could find its range.
