# W: `eth_fillTransaction` gave too little gas to a contract that reads the gas price
Status: fixed

**Found by** the fourth clients tester. Ten of ten calls from viem, to a contract that pays its caller's gas back, ran out of gas and paid their fee.

**Cause.** [The fill](W2-ten-receipts-for-one-payment.md) estimated before it chose a price. A call with no price runs with a price and a base fee of zero, as in geth. `forewarn pay` did the same.

**Fix.** Both estimate at the price that will be paid.

**Tests**, seen to fail first: `fill::the_gas_is_enough_at_the_price_that_is_filled_in` in `crates/rpc/tests/api`, and `its_gas_is_estimated_at_the_price_that_it_pays` in `crates/cli/tests/pay.rs`.

**That refused a smart account with little ether**, as the tester of the fixes found. An estimate first runs with all the gas that its sender can buy, which left nothing for the call to spend.
Now an estimate that fails so starts again from what the call needs at no price. Test, seen to fail first: `execute::an_estimate_at_a_price_leaves_its_sender_…`.

**And the fill then added up to 65,536 gas**, as the next tester found, so half of such an account's sweeps lacked ether, reverted and paid their fee. A payer with code now gets the lowest steps, of 16 gas.
`fill::a_payer_with_code_gets_hardly_more_gas_than_it_needs` failed without that.

**What remained.** If the call needs more gas at a price than at none, and leaves under about 1.5 times its fee, the search steps over the limits that work. The same holds if it reverts at a price of zero.
The estimate then says `execution reverted`, and nothing is paid. Too little gas and too little ether both show as a revert, so bisection cannot tell which way to go, and finer steps would multiply the cost of every estimate that reverts.
[W16](W16-estimate-steps-over-the-limits-that-work.md) fixed that.

**Cost.** An estimate with a price that reverts runs twice. A payer who cannot pay the fee is now told so by the fill, as geth does, and not only by the send.
