# Signatures over a stored nonce

## The problem

libsecp256k1 was 29% of the executor on [an unseen workload](unseen-workloads-of-0.5.0.md) with a forwarder. The first guess was that a preparer's result is thrown away.
It is not: a run recalls every digest by its input. But the input differs. The contract hashes a nonce from storage, and while the signer has an earlier call under way, the preparer sees one that is too low.

## Options

| Option | Verdict |
|---|---|
| The executor sends the job back with the true value | Rejected, reasoned. Each call of a busy signer would wait for a round trip, and so would its relayer's later nonces |
| Preparers share the values that they expect to write | Rejected, reasoned. One signer's calls are prepared at once, in no order |
| **A pass that fails tries the next three nonces** | Built. A nonce is any slot that a path both checks a signature over and writes |

## Figures

Recoveries for one call, counted by `conformance/tests/programs/nonces.rs` on a contract of its own. The counts before are by reading.

| Earlier calls under way | Before: worker, executor | Now |
|---|---|---|
| 0 | 1, 0 | 1, 0 |
| 1, 2 or 3 | 1, 1 | 2, 3 or 4, and 0 |
| More | 1, 1 | 4, 1 |
| None, and a false signature | 1, 0 | 4, 0 |

So it spares the one serial thread, and may cost the workers more. Followers' hinters search too. A nonce that is packed above other bits of its slot is not found.

**No time was measured,** and the unseen workload was not run again.
