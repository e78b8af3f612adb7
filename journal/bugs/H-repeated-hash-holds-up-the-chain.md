# A call that is brief on the leader holds up the chain on its checker

Blocks pass in order, and only a call that is slow *on the leader* is rehearsed on its checker. `cargo run --release -p forewarn-audit --example hold_up` looks for calls that are slow only on the checker.
Each is a loop of 2^24 gas. These are ms of CPU, the least of three, on a busy machine with no link-time optimisation:

| The loop repeats | Leader | Checker, before | After |
|---|---|---|---|
| A hash of 32 KiB | 1.6 | 208 | 4.1 |
| A hash of 160 bytes | 9.7 | 167 | 7.2 |
| A hash of a word | 11 | 127 | 8.1 |
| A power, a remainder, moves on the stack | 26, 63, 26 | 25, 54, 16 | Unchanged |
| A call of SHA-256 | 1.7 | 1.8 | Unchanged |

The guess was that stretches would be the danger, since they fold constants. In these loops they gained nothing. Only the leader's digests opened a gap.

**Fix.** After 1,024 rounds of Keccak, a checker remembers what revm gave for each input (`evm/src/repeats.rs`). No payment gets that far, so ordinary hashes are still all computed twice.
Rehearsing every call above some gas was rejected: such a call on hot state cannot be rehearsed, and would be refused.

**Left.** A slow call that cannot be rehearsed holds up payments for up to 250 ms on the leader, and about as long again on its checker. A compiled path that has folded many *different* constant hashes was not tried.

**Test.** `check/tests/hashes.rs` counts the rounds, and compares results with revm's.
