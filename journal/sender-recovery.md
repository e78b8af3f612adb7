# Recovering senders

## The problem

Every payment's sender is recovered twice: by its follower, which needs it to speculate, and by the leader, which
believes nothing. The first profile of nine nodes on one machine (25,000 `pay` a second, busy machine) put libsecp256k1
at 44 µs a time, 88 of 454 µs in all. It was the largest single cost, and 70% of the leader's warmer threads.

## Options

| Option | Figure | Verdict |
|---|---|---|
| libsecp256k1, one at a time | 49.8 µs | Stays as the authority |
| The follower sends the public key and R, and the leader checks a batch with one multi-scalar multiplication | Reasoned only: about 75-100 point additions a signature for batches of 64-256, so 13-22 µs with the libraries at hand | It helps only the leader, needs batches that take a millisecond or more to gather, and one bad hint spoils a batch. The estimate was wrong: [it was built later](batch-signatures.md) |
| The leader recovers first and tells the follower | Not built | An extra round trip before speculation. It saves CPU only where all nodes share a machine |
| Eight recoveries at once in AVX-512 IFMA lanes | 35.3, 17.6 and 8.8 µs a signature in batches of 2, 4 and 8 | Chosen |
| The same in AVX2, with 26-bit limbs | Reasoned only: four lanes and four times the multiplications, at best 1.4 times the library | Not built at first; [later it was](#avx2-after-all) |

The figures are one run of `cargo run --release -p forewarn-signatures --example recovery_speed`, on a Zen 5 EPYC at a
load average near 100.

## Why hand-written curve code is acceptable here

No maintained library recovers in SIMD lanes, and a wrong sender is a wrong answer. Four things bound the risk.

- The wide path returns a key only if it lies on the curve. A lost carry or an exceptional addition gives a point off
  the curve, or z = 0, and the signature then goes to libsecp256k1. It never says "invalid" by itself.
- Scalars modulo the order use `ruint`, and the generator's table comes from libsecp256k1. The split into two halves is
  exact for any rounding, and its range is checked.
- The tests compare it with the library on random and on awkward signatures, and compare the field with big integers on
  limbs at their bounds.
- The audit and `replay` recover with libsecp256k1 alone, so the two implementations check each other in production.

## Batches

A half-empty batch costs as much as a full one, and a follower gets only about seven payments a millisecond in a burst.
So a worker takes less than a full batch at most once in 0.7 ms. An idle node adds no wait.

## The hashes around it

Keccak was 13.7 µs a payment over nine nodes, at about 400 ns a permutation. Only the EVM's hashes depend on each other. The
transaction's hash, its signing hash, the signer's address, the blooms and the tries' leaves now go eight at a time (688a566). The trie library
takes a leaf's hash at the place where the leaf hangs, so we wrote no trie. Side by side, the sealers went from 16.6 to 13.7 µs.

A third of the samples in the recovery's own function sat on loads from the generator's 320 KiB table, which leaves the core's cache between
batches. Prefetching it during the doublings took those samples from 2.7 to about 1.8 µs, in runs that were not alike.

## A wrong guess

I expected the gain to show everywhere. On a clean Zen 3 host the same commit changed nothing
(leader 221-233 µs a payment against 208-229 before). Eight lanes need IFMA: Intel from Ice Lake, AMD from Zen 4.

## AVX2 after all

On Zen 3 hosts the whole cluster held 50,000 a second, short of the 60,000 burst, and the two recoveries were about 120 of its 390 µs a payment.
The curve's code is now generic over a vector, and AVX2 supplies four lanes of nine 29-bit limbs (3dccea2; its parent has the library alone).

| µs a signature, in batches of eight: three runs each, alternately | The library | AVX2 |
|---|---|---|
| Zen 3, alone | 44.0-44.6 | 28.9-30.7 |
| Zen 3, on all 32 vCPUs at once | 66-69 | 45-48 |

By counting instructions I expected 2.5 times. It is 1.5, as the first reasoning had said: a multiplication is about 250 vector operations, but
sixteen registers turn them into 410 instructions. IFMA's speed did not change. Limbs of 52 bits in floating-point FMA would need fewer, but also a
rounding mode that Rust does not allow, or signed limbs (reasoned).

The whole cluster, on 2.2 GB, was timed alternately too, but its host was busy: the vCPUs waited 33-66 s in the old runs, and 62, 105 and 1 s in the
new. The leader's CPU at 40,000 a second was 180, 176 and 187 µs before, and 185, 160 and 141 after. The most receipts a second were 47,315, 46,956
and 49,372 before, and 37,958, 50,920 and 60,088 after. That is no proof of a gain in the peak. Against the baseline, in separate timings, the median of the most
receipts went from 61,888 at 045f699 to 70,422 and 71,971 after.

A model that wrote none of it checked the bounds by interval arithmetic, and compared both vectors with the library on 2.6 million real, random and
awkward signatures, with no difference. Four of its 16 planted bugs showed gaps in the tests, which were closed. One was in the last reduction of
a coordinate, which the check on the curve does not guard.
