# The state commitment

**Problem.** A replica must be checkable against the chain, at 60,000 payments a second, on a leader whose disk reads are
the ceiling.

| Option | Cost of one change | Verdict |
|---|---|---|
| Merkle Patricia trie | A path of cold nodes to read and write | Multiplies the reads that limit us. Reasoned, not built |
| Sum of curve points | 2 × 11-14 µs, in a trial before the design | 7-8 cores in a burst of `pay` |
| **LtHash** | 2 × 0.5 µs, and no read, because a write carries its old value | Kept. It gives no proofs, so there is no `eth_getProof` |

Measured in `Body::new` on real payments: 4.8 µs for five writes. A body computes its own change to the lattice, so blocks
are hashed in parallel and sealing adds 1,024 lanes. A full scan with hashing ran at 23 M entries in about a second on
32 busy cores.

## Who keeps the lattice

Keeping it on every node would pay those 4.8 µs nine times; putting it in every block would add 2 KiB to each, or 24 bytes
a payment at 84 a block. Instead a block carries it after 8,192 writes or 128 blocks (about 1 byte a payment), and a new
leader adds the write sets since: at most about 8 ms, by arithmetic, within a failover. So followers do not check the state
root as they apply. The audit does for its share, and `verify` for all.

## Without AVX-512

The `blake3` crate makes output blocks side by side only with AVX-512, so the figure above would not have held on an older
EPYC. `crates/block/src/stretch/` does eight at a time with AVX2, and a test holds it to the crate's bytes. Thread CPU
time for one element, two runs each, all on this machine:

| | 40 bytes | 70 bytes |
|---|---|---|
| The crate, AVX-512 | 0.32 µs | 0.42 µs |
| The crate, with its `no_avx512` feature | 3.4-3.6 µs | 3.5 µs |
| Ours, AVX2 | 0.8-0.9 µs | 1.0-1.2 µs |

Other architectures still take the crate's slow path. AVX-512 has since [got code of our own too](sealing-cost.md).

## What it cannot forgive

The sum believes old values. A block with a wrong one leaves the root wrong on every replica, until an operator
[corrects it](audit.md#a-root-that-stayed-wrong). That is also what makes a stale read visible to a later scan, long after the value was overwritten.
