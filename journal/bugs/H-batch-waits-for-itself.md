# H-batch: ethers' nonce manager gets valid payments refused, and then never pays again
Status: open

**Found by** a recorder tester, as two finds.

**How it showed.** ethers puts the send of nonce n+1 in one batch with a read that it needs before it signs nonce n. The send waits for n, and after 5 s is `nonce too high`. And its `NonceManager`, which the
manual advised, never takes back a refused payment's nonce, so every later payment fails. Each answer is true, and nothing is paid twice.

**Cause.** Success means committed, and a batch has one reply. A node with a pool answers the send at once.

**What was done.** viem had the same fault, and no longer does: with `eth_fillTransaction` each of its payments needs one read. The manual no longer advises a nonce manager, and gives the settings for those who keep one.

**Why it is open.** The node cannot answer the read without the send, nor the send with success. It could answer error 4 early and keep the payment, but ethers would then throw for a payment that is made, which is worse than a
true refusal. That was reasoned, not built. The nonce manager's count is ethers' own.

**Test**, expected to fail: "known bug: ethers' payments wait for each other…" in `tests/clients/retries.test.mjs`.
