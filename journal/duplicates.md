# Equal bytes succeed once

**Problem.** ethers caches a nonce for 250 ms, and a payment takes ten. So ten equal payments in a row are signed into three or so
different transactions. We answered each repeat with the old hash, and ethers reported ten success receipts. geth says `already
known` or `nonce too low`, but libraries turn both into advice to sign again, which pays twice when the repeat was a retry. A node
cannot tell the two apart. So the second call must fail, in words that invite nothing.

The hard part is knowing that a call is second. Behind a load balancer the first is at another node, and may be undecided.

| Option | Verdict |
|---|---|
| Fail if this node already has the block | Misses a follower that lags, and every pair that is in flight together |
| Fail if the block's time is before the call came | Clocks may differ by seconds, and a payment takes milliseconds. Misses pairs in flight |
| The leader tells a gateway that its copy was the second | The gateway sees the block first, so every transaction would need a "yours was first", in the hottest protocol |
| Claim the hash with the leader, beside the submission | No delay. But a new leader has no claims, and cannot tell whose copy is in its chain |
| **Claim it first, then submit** | What the leader has committed at the claim is not this call's, with no clock compared across nodes. One more round trip, for the plain call only |

Only the last was built; the others were reasoned.

- A call that is not first still submits, since the first may fail or its node may die. It takes over a claim that was released.
- A call whose leader changed claims again before it answers, because the new leader may have let another be first.
  If a term lies between the two, and the new leader did not make the block, it fails: a leader that is gone may have credited another.
  A fault run found that, once in 2,500 sets of equal sends.
- The error has code 4, which already meant "may be applied: send the same bytes again". A program written for 0.1.0 takes -32000
  for "not applied", and would sign again.
- The sync call keeps its answer. Its receipt is what a retry wants, and viem, which uses it, does not cache nonces.

At 9,000 plain sends a second on four nodes, claims took 4.1-4.9 µs a payment of the leader's API thread, on a starved machine. A
pause of 2 ms between batches bounds the messages, but showed no gain there (4.8 and 4.9, against 4.2 and 4.1 without).

**What remains.** A retry within two seconds gets an error for a payment that was made, though one that names it. Two sync calls
with equal bytes both get the receipt. The window runs from the block's time, so a commit that stalls for over two seconds uses it up.
`tests/clients/retries.test.mjs` loses replies under unmodified viem and ethers.
