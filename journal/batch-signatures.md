# Checking signatures in batches

## The problem

The leader recovered every sender itself: 11.7 of its 135 µs a `pay` in a profile of the first release, and four times that without
AVX-512 IFMA. The follower has already done that work. It cannot be believed, but it can send what makes a check cheap.

## The design

A follower adds a *proof* of 96 bytes: the public key Q, and the `y` of the point R that the signature names. For a batch, the leader draws a
secret coefficient `a` for each signature, and tests with one multi-scalar multiplication that

    Σ a·((hash / s)·G + (r / s)·Q − R) = 0

R's scalar is `a` itself, so it is short. Q's is split into two halves of 128 bits, and G is one term for the whole batch. That is five
additions of vectors for a signature at the widest window, where its share of a recovery is 13 additions, 16 doublings and 70 other multiplications.

Signatures whose proofs have the same bytes for Q share its term, with the sum of their scalars. The whole sum is the same point, so the argument below is unchanged.

If the test fails, every key is recovered as before, and the proofs are compared with the true ones. So `spoiled` is never a guess.

## The chance that a forgery passes

**Claim.** For any batch, the chance that `check_all` returns a signer other than libsecp256k1's is at most 2^-64.

1. libsecp256k1 returns Q exactly if `0 < r, s < n`, a point R has `x = r` and the parity `v`, and `Q = (s·R − hash·G) / r` is not infinity.
2. The check first refuses a batch unless, for each signature, `0 < r, s < n`, the proof's three numbers are under `p`, R's `y` has the parity `v`,
   and both `(r, y)` and Q satisfy the curve's equation. So R is the library's R, Q is a finite point, and its bytes are the only ones for that point.
3. Then Q is the library's key exactly if `E = (hash / s)·G + (r / s)·Q − R` is infinity, since `r` and `s` can be divided by.
4. The curve's points form a group of prime order `n`. Suppose that some `E` is not infinity, and fix every other coefficient. Then `a·E` is a different
   point for each of the 2^64 values of `a`, which are the integers from −2^63 to 2^63 − 1, so at most one of them makes the sum zero.
5. `a` is drawn uniformly and afresh after the batch is fixed, and never leaves the call. It comes from `rand`'s thread generator, ChaCha12 with a key from the
   operating system, so the claim assumes that this cannot be told from random. What a check's timing shows of its coefficients comes too late to use.
6. The sum is computed exactly, or the check fails. The formulas are wrong only for adding a point to itself or to its negation. Either makes `z` zero.
   Every later addition and doubling multiplies by that `z`, and the last comparison refuses a zero `z`. Only the bucket of the digit 0 is left out of the result.

The bound is for one batch, however many proofs in it are wrong. Each attempt that fails is reported. At a million attempts a second, one would pass in about 580,000 years.
The audit and `replay` recover with libsecp256k1 alone, so it would then be found.

**Right proofs pass.** Each bucket starts at a random point that is secret to the process, so no client can choose a key that makes an addition fail. The
sum is compared with that of an empty batch, which holds the same starting points. A failure would cost only a recovery, and blame nobody.

## Figures

µs a signature with its address, from `cargo run --release -p forewarn-signatures --example recovery_speed`: the least of five runs, on a busy Zen 5 EPYC.
For AVX2 the same machine ran with AVX-512 switched off in the source. The threshold was lowered to time the small checks.

| Batch | IFMA: recover | check | spoiled | AVX2: recover | check | spoiled |
|---|---|---|---|---|---|---|
| 4 | 16.5 | 14.5 | 30.5 | 39.0 | 42.6 | 78.5 |
| 8 | 8.5 | 9.0 | 17.5 | 31.9 | 33.8 | 61.8 |
| 16 | 8.4 | 6.3 | 14.6 | 32.2 | 19.4 | 53.0 |
| 32 | 8.4 | 4.9 | 13.2 | 31.1 | 13.2 | 46.7 |
| 64 | 8.5 | 4.2 | 12.9 | 32.6 | 11.0 | 41.1 |
| 256 | 8.6 | 3.1 | 11.6 | 33.0 | 9.2 | 41.9 |
| 1,024 | 8.6 | 2.4 | 11.0 | 30.9 | 5.5 | 34.6 |

A check has a fixed cost of about 45 µs with IFMA, so it is used from nine proofs, and from five with AVX2. With neither, the library recovers each key.
Four fifths of a check is point arithmetic, and a tenth is scalars.

Keccak's lanes used to wait for a group's longest input, and now each takes the next input as it ends. For 64 inputs of 110-420 bytes a hash went from 181 to 147 ns, and for
110-1,000 bytes from 335 to 237. Singly they take 799 and 1,419.

## Options

| Option | Figure | Verdict |
|---|---|---|
| Pippenger's method, a window in each lane, with the width that a count of multiplications favours | Above | Chosen |
| Coefficients of 127 bits | A prototype took 4.0-4.9 µs at 64 and 2.9-3.5 at 256. Six additions in place of five | 64 bits are enough for a secret draw that can be tried only online |
| Straus's method, a signature in each lane | Reasoned: 13 additions of vectors against 10 at the narrowest window, and 20 µs less for the batch | It would win only below about 30, and by little |
| Affine additions that share an inversion | Reasoned: 6 multiplications in place of 11, but 270 for each round's inversion | It pays only in batches of many hundreds |
| Inlining the addition into the loop over points | No change beyond the noise | Dropped |
| Halving a spoiled batch to find the wrong proofs | Not built | A hostile follower would make it cost more than recovery |

## A wrong guess

[The first estimate](sender-recovery.md#options) put this at 13-22 µs and dropped it. It had priced the additions at the library's speed, and not at that of our own lanes.
