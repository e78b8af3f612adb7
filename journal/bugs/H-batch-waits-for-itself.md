# H-batch: ethers' nonce manager gets valid payments refused, and then never pays again
Status: open

**Found by** a recorder tester, as two finds.

**How it showed.** ethers puts the send of nonce n+1 in one batch with a read that it needs before it signs nonce n. The send waits for n, and after 5 s is `nonce too high`. And its `NonceManager`, which the
manual advised, never takes back a refused payment's nonce, so every later payment fails. Each answer is true, and nothing is paid twice.

**Cause.** Success means committed, and a batch has one reply. A node with a pool answers the send at once.

**What was done.** viem had the same fault, and no longer does: with `eth_fillTransaction` each of its payments needs one read. The manual no longer advises a nonce manager, and gives the settings for those who keep one.

**Why no node can fix it.** ethers 6 parses a batch's reply only when it is whole, so the read is answered only together with the send, and the send cannot be committed before the read is answered. That leaves four replies:

| The send gets | ethers |
|---|---|
| Its hash | Works. But success would no longer mean committed, and a payment held only in memory is lost at a failover with no error |
| A refusal, as now | Throws, truly |
| Error 4, or no element, while the node keeps it | Throws, for a payment that is then made |
| HTTP 429 or a redirect | Sends the same batch again, and is no further |

This is from its source; none of the others was built. The nonce manager's count is ethers' own, and no answer of a node's resets it.

**Test**, expected to fail: "known bug: ethers' payments wait for each other…" in `tests/clients/retries.test.mjs`.
