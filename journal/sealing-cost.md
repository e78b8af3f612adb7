# What the leader pays to seal a payment

**Problem.** On nine separate machines, a `checkout` cost the leader 24 µs in the sealers, of a budget of about 60. Those
machines have in effect no third-level cache, so what counts is lines and pages touched, allocations, and hash compressions.

**Decision.** Keep the format, and make each stage cheaper. Sealing fell by a third or more, and the sealers as a whole by a
quarter. No byte of a block changed.

**Method.** `cargo run --release -p forewarn-ledger --example block_cost DATA` seals a real chain again from cold memory, in
blocks of 240, and prints the last hash, which was the same in every build. The machine was swamped (load about 100 on 32
Zen 5 cores). Builds ran side by side, 7 or 11 times. Figures are median µs a payment, with the range.

## What each change gains

A `checkout` has 7.7 writes and 994 bytes, which pack to 501. Each row includes those above it.

| | Seal | Free, when cold | Decode and free | Bytes in memory |
|---|---|---|---|---|
| Before | 14.6 (11.1-15.2) | 0.28 | 1.9 | 3,993 |
| BLAKE3's output added straight into the lattice (0e91db0) | 10.9 (8.5-13.5) | 0.28 | 2.1 | 3,993 |
| Numbers sorted in place of 216-byte writes (4fc6aa4) | 10.8 (8.0-11.5) | 0.28 | 1.9 | 3,993 |
| Two BLAKE3 states in registers; repeated bloom inputs hashed once; receipts encoded directly; buffers used again (the same) | 9.1 (6.5-12.5) | 0.29 | 2.2 | 2,876 |
| Raw transactions and logs in one allocation (d7e6fe2) | 9.8 (7.5-13.3) | 0.12 | 1.7 | 2,631 |
| `pay`, before and after | 9.1, 5.7 | 0.15, 0.09 | 1.15, 0.82 | 2,047, 1,583 |
| `mix`, before and after | 9.8, 5.6 | 0.19, 0.06 | 1.44, 1.09 | 2,827, 1,827 |

- **The sort's gain is within the noise** here. In a node's profile it and its copies had been about 1 µs.
- **The single allocation moves work**: the sealer now frees the executor's logs while they are hot. In a node, the leader's
  applier went from 0.58 µs in the allocator's `free` to 0.11. An empty log takes 25 bytes.
- **The first free sealer takes the cut** (d799d4f), where four took turns and passed the tip round a ring, and jobs are
  prefetched before they are freed. Neither could be measured apart on this machine.

## In a cluster

Two clusters of four ran side by side, before 0e91db0 and at a78947d, once for each workload. Figures are `perf` samples, as µs a
payment. Blocks were small, so each block's wake-ups count for much: 6.5 µs of the sealers' time was the kernel's in both
`checkout` runs.

| | Sealers | Leader's applier | Follower's applier | Audit |
|---|---|---|---|---|
| `checkout`, 6,000 a second, 29 in a block | 29.1, 22.3 | 9.4, 8.7 | 13.9, 13.3 | 4.2, 3.0 |
| `pay`, 12,000 offered and some refused, 62 in a block | 14.9, 10.7 | 4.4, 4.1 | 7.0, 6.9 | 2.3, 1.5 |

## The lattice's limit

An element is 32 compressions: 1,568 vector instructions, which four pipes could do in about 110 ns. A `checkout` has 14.

| The rounds alone, for one element | ns, best and mean |
|---|---|
| One state of 16 lanes after the other, which waits for its own results | 221-262, 254-296 |
| Two states in all 32 registers, in assembly | 139-177, 159-215 |

With two states in intrinsics the compiler spilled 190 vectors, and gained nothing over one. So the lattice is near its limit at
about 3 µs, and is still the largest part. Then come zstd at 1.7, and Keccak for the roots at about 1.5.

## Page faults

mimalloc returns all free memory every second, and blocks' vectors fault it in again. A thread of the node now returns it, every
30 s while there is room. Faults for each payment on each node, in clusters side by side:

| | Every second | Every 30 s | Peak MiB |
|---|---|---|---|
| `checkout`, partly overloaded, by mimalloc's own option | 0.70 | 0.21 | 672, 729 |
| `pay`, as built, with the sums' tokens hashed 256 writes at a time | 0.20 | 0.12 | 543, 607 |

## The audit

A read of the past searches every block since, and the audit did so for each transaction's use of the same proxy and code. It now
keeps a block's reads. That search went from 12% of the audit's samples to 2%, in runs whose lag differed. Most of the rest is revm and
libsecp256k1, which are what make it an independent check.

## What did not pay

| Option | Result |
|---|---|
| zstd with a table of 2^11 entries | 15% less of its time, about 0.25 µs, for 5 bytes more. Dropped |
| zstd at levels -3 and -5 | 15-25% less, for 23 and 48 bytes more, each of which is sent and stored on every node |
| zstd at level 1 | 45% more, for 11 bytes fewer |
| Log files allocated ahead, or `O_DSYNC` | An append costs 260-440 µs of CPU on ext4 either way, at 40 KB or 120 KB. It is a cost of each block, not of a payment |
| Direct writes to the log | 175-315 µs. But each would rewrite the last sector, where a torn write could damage acknowledged entries |

## Reasoned, not built

- **The lattice on followers** would save the leader 3 µs. A header would then hold an older block's root, which changes `verify`,
  backups, rejoin and corrections, and the leader would wait for followers or keep the code anyway.
- **Decoding ahead of the applier**, on a second thread, would raise a follower's ceiling by a quarter. The leader's is lower.
