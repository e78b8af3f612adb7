# Payments ran out of the gas that the node had estimated

**Seen** by a model that replayed other projects' reports, with plain viem. A contract does more at its first call in each second, as one that accrues interest does. 0.3-1.1% of its payments reverted, and 15% with 150 ms between
the estimate and the send. A fill for an account that signs ahead gave 46,002 gas where 68,110 were needed.

**Cause.** An estimate ran in one block: the next, in the present second, whose work was done. It had no slack. It also took the sender's nonce from the state, and so skipped the sender's own authorization.

**The kind** is everything that differs between the estimate's run and the payment's.

| Differs | Now |
|---|---|
| The time, the number and recent hashes | A call that reads any is also run a second later, and about a minute later |
| The rules | So is every call, while a change is due within that minute |
| The sender's nonce | The request's, or the one that its own authorization implies |
| Another authority's nonce | The later runs give it the one that it signed for |
| The gas limit itself | A limit at which an inner call ran out used to count, if the contract caught that. It no longer does |
| What other payments write meanwhile | Not covered: no node can know it. The manual says so |

| Rejected | Why |
|---|---|
| A fixed margin | The missed work can be any size. One first write costs as much as a whole transfer |
| Only the next second | It misses the end of a minute's or a day's period, for a payment that takes a few seconds to sign |
| Only a minute later | A call with a deadline fails there, and one whose period has ended may be cheaper |

Later runs would have tripled the three or more that a search takes. So one run now gives the limit, from what each frame spent ([the gauge](../../crates/evm/src/gauge.rs)). A call that looks at its gas or at its
sender's ether, or in which a frame halts, still gets the search.

Two differences from geth were in the same lines. `eth_createAccessList` had 2^24 gas and not `call_gas_max`, and an estimate took an empty `authorizationList`.

**Tests.** `crates/evm/tests/execution/estimates.rs`, which also compares the gauge's limits with true runs of 400 random trees of calls. `only_an_estimate_for_the_next_block_allows_for_later_ones` and `a_fill_is_estimated_with_the_nonce_that_it_gives`.
A model that did not write them ran the first on the code before the fix. All eight that the old code can express failed on their own assertion; a ninth only counts runs.
It sent the other two's requests to 0.6.0, which gave 23,542 gas where over 26,000 are needed, and refused the fill with the right nonce.
