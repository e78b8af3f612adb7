# W20: a simulation cut a call's gas, and reported another outcome
Status: fixed

**Found by** the reads tester. The last of four calls got what was left of `call_gas_max`. Its contract caught its callee's failure, so it succeeded with the wrong log.

**Cause.** Only a call that failed as a whole, with most of its gas used, counted as starved.

**Fix.** A call whose gas was cut is refused if any frame ran out. If it named its gas, it is also refused when any frame read its gas other than to pass it all on. If it named none, that takes a failed frame too.
The sender's funds and the cap on a transaction's gas are checked against the gas that was named.

**Test**, seen to fail first: `a_call_whose_gas_was_cut_gives_the_chains_outcome_or_an_error`.

**Cost.** Some calls past the limit get -38026, though more gas would have changed nothing.
