# W2: viem gave ten receipts for ten equal payments, of which one was made
Status: fixed

**Found by** the tester of known bugs; the manual had admitted it.

**How it showed.** Ten equal `sendTransactionSync` calls at once signed equal bytes. The node told nine that they were duplicates, and viem answers any error 4 by fetching the receipt.

**Cause.** Fees are fixed, so nothing made two equal payments differ. The tester's trial showed that another error code breaks honest retries.

**Fix.** The node serves `eth_fillTransaction`, which viem asks first, and no two answers are alike. One payment is then made, and nine get `nonce too low`.
- It adds up to 2^24 wei to the fee cap, which is not charged. `eth_estimateGas` stays exact.
- It adds up to 2^16 to the gas limit instead if the caller fixed the price, the type has only one price, or gas is free. On a free chain a cap would need ether that the payer may lack.
- Either stays within half of what the payer has to spare and of `fee_gwei_max`, so the difference gets no payment refused.
- The difference is a counter, with a residue for each node, not a random number: ten random gas limits would collide once in 1,500 times.

It cannot help a caller who fixes both gas and fees, or has nothing to spare, or whose fill fails so that viem falls back on its old way. The manual says so, and its example signs with random signatures.

**Tests**, seen to fail first: four viem tests in `tests/clients/retries.test.mjs`, one on a free-gas chain, and `fill` in `crates/rpc/tests/api`. The script exits 0.

**Cost.** viem's payments have a higher cap or gas limit than before, and pay the same.
