# W2: viem gave ten receipts for ten equal payments, of which one was made
Status: partly fixed

**Found by** the tester of known bugs; the manual had admitted it.

**How it showed.** Ten equal `sendTransactionSync` calls at once signed equal bytes. The node told nine that they were duplicates, and viem answers any error 4 by fetching the receipt.

**Cause.** Fees are fixed, so nothing made two equal payments differ. The tester's trial showed that another error code breaks honest retries.

**Fix.** The node serves `eth_fillTransaction`, which viem asks first, and no two answers are alike. One payment is then made, and nine get `nonce too low`.
- It adds up to 2^24 wei to the fee cap, which is not charged. `eth_estimateGas` stays exact.
- It adds up to 2^16 to the gas limit instead if the caller fixed the price, the type has only one price, or gas is free. On a free chain a cap would need ether that the payer may lack.
- Either stays within half of what the payer has to spare and of `fee_gwei_max`.
- The difference is a counter, with a residue for each node, not a random number: ten random gas limits would collide once in 1,500 times.

It cannot help a caller who fixes both gas and fees, or has nothing to spare, or whose fill fails so that viem falls back on its old way. The manual says so, and its example signs with random signatures.

**Tests**, seen to fail first: four viem tests in `tests/clients/retries.test.mjs`, one on a free-gas chain, and `fill` in `crates/rpc/tests/api`. The script exits 0.

**Cost.** viem's payments have a higher cap or gas limit than before, and pay the same.

## What the filters tester found in the fix
**The raised cap got funded payments refused**, with no fault, which 0.3.0 did not do. viem's nonce manager sent ten payments at once, and each was filled in as if it had the whole balance to itself.
At a base fee of 1,000 wei the cap was up to 16,000 times the fee, and the last payment could not cover it. Now a payment whose nonce is ahead gets limits of at most twice its fee.
Varying nothing there would have given false receipts to two processes that share a key. A payer who is left with less than that margin can still be refused, and the manual says so.
Test, seen to fail first: `fill::a_payment_that_follows_others_on_their_way_needs_at_most_twice_its_fee`.

**Ten receipts still came with `type: "legacy"` and a given gas**, since neither limit was free. Now the price differs there, by under 1,024 wei and never to double. That is charged.
Tests: `fill::with_one_price_and_a_given_gas_the_price_differs_a_little`, seen to fail first, and a fifth viem test.

Both scripts exit 0. The manual did not in fact say that a failed fill brings equal bytes back; now it does.

**What is left**, and why this is only partly fixed: equal bytes still share a receipt if both gas and fees are given, if nothing is to spare, or if the fill fails. And with a given gas, both new rules have only as many
prices as the base fee has wei: a node repeats itself after 62 fills at 1,000 wei, and after 7 at 7 wei.
The first of these has a test in `tests/clients/retries.test.mjs` that is expected to fail.
