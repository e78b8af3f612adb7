# The last stalls that a profile shows

## The problem

On nine machines `checkout` ended at about 81,000 a second. The leader took 65 µs a payment, where the goal is 50 and the floor 23, and a follower 54-59. There was time only for local changes.

**They gained about 1.2 µs of the leader, or 2.5%, and next to nothing on a follower. No target moved.**

## How it was measured

By `leader_alone`, with full LTO, on 1 GB of state, at 50,000 `checkout` or 40,000 `mix` a second. The machine's load was 70-340, and it has no counters of instructions.
One build had [a switch for each change](../experiments/cpu-switches), and the variants ran side by side, 10 to 20 times. Each run was scaled by its executor's time, which no switch touches. Figures are mean µs a payment, with the standard error.

By function the profile is flat, as [before](leader-cost.md). By instruction it is not quite: four had a tenth of the preparers' samples, and each waited for memory.

## Kept

| Change | Why | Gain by itself |
|---|---|---|
| A fill fetches the way that it will take (1ea5238b) | It fetched the staging way. But that entry often stays, and the fill then wrote a cold line, under the set's lock | 1.0 by those functions' samples, in each of three pairs. By the preparers' time 0.2 ± 0.2, and 0.6 ± 0.5. The rig's cache starts empty, which may flatter it |
| A batch's sums are fetched together (178789a5) | A lone prefetch took about 75 ns, probably for its walk of the page tables | 0.5 ± 0.1 of the preparers |
| A window keeps a running total of its blocks' memory (82816f6c) | It visited 256 blocks, several times a block, under the lock that a check waits for | That function went from 11 µs a block to 2 on each node, in one run each of four real nodes without LTO |
| A list is freed by setting its length to zero (350c1dc5) | Without LTO, the old way moved it onto itself: about 5% of the sealers | **None with full LTO.** It needed `unsafe`, so it was reverted |

Together they took the preparers from 21.4 to 20.0 for `checkout` (1.2 ± 0.4 once scaled), and from 18.1 to 17.4 for `mix` (1.0 ± 0.3). Hinters fill the same way, and their gain was not measured.

## What failed

| Attempt | Gain |
|---|---|
| Sealers fetch the write set 2 KB ahead | -0.06 ± 0.08 |
| A batch's prints are fetched together, as its sums are | 0.1 ± 0.5 |
| Lines that will be written are fetched with `prefetchw` | -0.1 ± 0.4 of the preparers, and -0.1 ± 0.1 of the applier |
| The same, and the applier fetches the write set ahead | Within the noise |
| A long hint's needless keys are found with a set, not a scan | 0.07 ± 0.15 of `mix`'s large preparers |
| Steering grows its stack only when it is too short | -0.1 ± 0.4 |

## Wrong guesses

- **That a profile without LTO stands for the release.** The sealers' clearest waste was not in the release at all.
- **That the tables were not on huge pages,** since prefetches stall so. The kernel had refused none. The host's own pages may be small, which could not be seen from here.

## What is left

| Where | Share | What it would take |
|---|---|---|
| Single Keccak hashes in a check | 8-13% of the checking threads | A second implementation. The leader's lanes are among what the check doubts |
| The kernel in a hinter, mostly for reads | A quarter | Fewer reads than one a key |
| Wake-ups, in small blocks | 30-45% of links and the executor at 12,000 a second | Fewer threads on a block's path |
| A contract's `ecrecover`, repeated on the executor | 29% of it, on a tester's unseen workload. Probably the signed nonce is stored, and had moved | Preparers that see a signer's earlier calls |

## Nine nodes on one machine

e4a68b12 and 0.4.0 ran in turn on 32 vCPUs, with thin LTO. No answer was wrong. **The host was busy in four of the six runs, so only the third pair compares.**

```sh
forewarn bench --workload checkout --holding mix --size 2GB --wallets 150000 --rate 20000 --warm-up 4 --seconds 8 --then mix:20000,checkout:30000,checkout:40000,checkout:50000 --budget
```

| | 0.4.0: run 1 | 2 | 3 | 0.5.0: run 1 | 2 | 3 |
|---|---|---|---|---|---|---|
| Seconds that its vCPUs waited for the host | 636 | 938 | 0 | 120 | 723 | 0 |
| `checkout` at 20,000: p50 / p99 | 176 / 1,283 | Refused some | 26 / 50 | 25 / 41 | Refused some | 23 / 38 |
| There, µs of the leader; of a follower | 189; 124 | 220; 134 | 175; 139 | 187; 108 | 267; 182 | 176; 100 |
| `mix` at 20,000 | 206 / 1,542, 2 refused | Refused some | 21 / 185 | 30 / 692 | Refused some | 23 / 113 |
| `checkout` at 30,000: receipts a second | 7,971 | 18,413 | 28,720 | 21,920 | 12,083 | 27,481 |
| At 40,000 | 9,621 | 10,919 | 28,260 | 13,717 | 5,467 | 22,095 |
| At 50,000 | 0 | 7,313 | 24,192 | 12,003 | 12,526 | 24,161 |

**The best rate is 0.96 times 0.4.0's, where the goal is 1.5.** At 20,000 the new build kept 19 cores busy against 25, but 0.4.0 sheds its audit and a quarter of its hints in an overload, and a check cannot be shed.
At 30,000 both kept 27 cores busy, and a follower took 100 µs against 96. At 50,000 its checks took 22 of 104, of which 7.6 stood in for others. The generator was then a second late, so it is part of the limit.
