# Making followers a quarter cheaper

**It was missed.** On a rig a follower's CPU fell by 7% for `checkout` and 6% for `mix`, and on a saturated cluster by 2-5%. The heir, which was the dearest follower, now costs about what the others do.

## The problem

Every node paid 18.5 µs for each `checkout`, against a floor of 4.3, and a follower 228 for one of its own, against 75. The plan began with flat writes, since one takes 216 bytes and half a dozen passes read it.

## The rig

[`follower_cost`](../docs/benchmark.md#a-follower-alone) plays a recorded chain through one follower's decoding, reads, checks and ledger, on three threads. It has no links, log, signatures or API.
The chains had 260,000 to 370,000 payments in blocks of about 800, with 200,000 wallets. The changes were tuned on `checkout`, with 10 million slots, and not on `mix`.

These virtual machines count neither instructions nor cycles, and one build's time varied by a quarter from run to run. So there are two kinds of figure.

- **Samples:** `perf`'s, by symbol, of two builds that ran at once on four vCPUs of a busy machine with AVX-512. Thin LTO, a cache of 512 MiB, one pair of runs. The totals of equal builds differed by up to 14% there, so only symbols are quoted.
- **Runs:** each build three times, six at once, on 32 quiet vCPUs. No LTO, and a cache of 1 GiB. Runs still differed by a fifth, so each is scaled by its hints' reads, whose code did not change.

## What the time is

A random visit to a large table costs a walk of the host's page tables, even on huge pages. A small program measured that, in ns a visit to 1 GiB, with 27 ns of arithmetic after each:

| | Beyond the arithmetic |
|---|---|
| A dependent read, alone | 390 |
| A prefetch a steady 32 visits ahead | 170 |
| Prefetches in bursts of 8; of 32; of 64 to 256 | 60-70; 20-30; 20-30 |
| Five lines of one page, in bursts | 80-110 |

A prefetch that needs a walk seems to hold up what follows it, so only bursts overlap, and from about 32 the walks themselves bind. That explains [an earlier failure](apply-cost.md#what-did-not-pay).
A write makes about nine such visits: the buffer's head and chain, its print and its sum, the cache's set and entry twice, its checksum, and the index's heads.
**So applying a `checkout` takes about 2 µs on such machines before any hashing.** By the samples, those waits are about a quarter of the applier's time.

## What each change gained

µs for each `checkout`, or for each own one where starred. The loser of each is its commit's parent.

| Change | Samples, before and after | Runs: every payment's work, less decoding | Runs: a check * |
|---|---|---|---|
| None (b107a320) | | 13.9; `mix` 10.3 | 69.5; `mix` 56.5 |
| A piece's look-ups are fetched ahead, a step at a time, and the table of places is built from the stamps' hashes (a2ef1c93) | By the threads' times: a check * 55 and 49, then 50 and 46; the window 0.78 and 0.57, then 0.61 and 0.46 | 13.7; 9.9 | 66.1; 54.6 |
| Prints and checksums move up in registers (11acf6a1) | The prints 0.88 to 0.63. The checksums showed nothing | 13.7; 9.2 | |
| One pass verifies a block and tags it, and fetches ahead. The index's heads are fetched in groups (81b0b451) | Verifying and tagging 0.92 to 0.40. The heads 0.26 to 0.16, which may be noise | 12.1; 9.0 | |
| A list of writes is freed unread (ef60006a), and old values are compared in one pass (f977f3a8) | Copies 0.34 to 0.25; comparing 0.81 to 0.72 | 12.7; 8.8 | |
| The heir caches writes as it applies them, and the others one block in 16 (b57ee58d) | Below | 13.3; 9.1 | 67.8; 56.2 |
| A check hashes its hint's inputs side by side (61ee34b2) | Keccak * 9.2 to 1.2; the whole check * 52 to 44 | 12.5; 9.0 | 61.4; 54.9 |

The runs are medians, each with all the changes above it, and a step under 0.6, or 3 for a check, is within their noise. Until b57ee58d the rig left out the work that it replaced.

**The heir.** A thread read each written key back through the store, and filled the cache. That was about 1.2 µs on the mean follower of eight in the cluster below, or 6.5 on the heir, if the others did a sixteenth as much.
The applier holds that set's lock anyway, and has the newest value, so it needs no lease. On the rig that costs the heir 0.2 to 0.6 µs.

**The hashes.** Only inputs come from the hint. To take a program's results too would put one slip of a program on both sides of the check. The lanes' Keccak is the leader's as well, so the one transaction in 32 whose sender
goes to libsecp256k1 has its hashes from the library too. Copying the inputs out of a run is not in the rig.

### On a cluster

b107a320 and all these changes ran in turn on the 32 vCPUs, without LTO. The later build had the first two patches of [those that failed](../experiments/follower-passes) too. The rate saturated the machine, so that figures are twice those of nine machines.

```sh
forewarn bench --workload checkout --size 1500MB --wallets 150000 --cache 512MiB --rate 30000 --warm-up 5 --seconds 14 --budget
```

| µs a payment | Before | After |
|---|---|---|
| Each follower | 93.1, 91.8, 94.2 | 89.6, 87.1, 91.9 |
| Its applier, helper and standby | 15.7, 15.4, 15.6 | 12.7, 12.6, 13.1 |
| Its own checks | 12.3, 11.8, 12.0 | 11.3, 11.0, 10.8 |
| Its hinters | 15.3, 14.7, 15.0 | 16.2, 15.6, 15.3 |
| Its stand-ins, and checks without hints | 11.8, 12.5, 13.6 | 9.8, 9.4, 14.0 |
| Refused | 3.5%, 2.8%, 3.2% | None, none, 2.8% |

The hinters now copy the inputs, and probably skipped fewer hints in the first two runs. No answer was wrong.

## What failed

| Attempt | Result |
|---|---|
| **Flat writes** | Not built. Samples that wait for a write's own bytes are roughly 0.7 µs, in all passes together, so a form of 96 bytes would gain about 0.4, for a change to most crates. The next three rows tried for the same µs |
| Each pass fetches its next 64 writes | The store's and the sums' passes 0.65 to 0.74 |
| The decoder keeps the last key in registers, and checks the order as it goes | 0.46 to 0.46 |
| The decoder fetches the memory that it is about to write | 0.45 to 0.43 |
| A hint's values carry their keys' hashes, for the check's searches | Those searches * 6.1 to 6.6 |
| Every follower caches every write | Keys from disk fell by 10% for `checkout` and 20% for `mix` with 128 MiB, and by under 5% with 32 MiB. The CPU was the same. It may pay when followers' disks bind |
| **A pipeline:** the helper tags a block while the applier compares its old values | The applier's CPU fell by 1 to 1.5 µs, and the helper's rose as much. By the clock: 5.4, 4.4, 4.2 to 5.2, 3.1, 3.7 on the busy machine, but 9.3, 9.5, 8.4 to 9.5, 10.8, 8.9 on the quiet one. `mix` there: 6.7, 7.2, 6.6 to 6.6, 6.4, 5.9 |
| And it hashes for the sums while the store takes the block | 4.1, 3.8, 3.8 on the busy machine, and 9.6, 8.9, 9.0 on the quiet one |

Reasoned, and left:

- **One hash of each key.** A place that the store and the sums shared would, if a bit of it flipped, leave the old value in the right bucket under a sum that agrees. It would save 0.2 µs.
- **One visit to the cache.** A contradiction must be looked into while the store still has the old value, and entries must be written last.
- **The old term from its print** saves 0.2 µs at most, and the sums would no longer show a block's wrong old value.
- **Signatures.** Wider windows and a shared inversion would take about a sixth off a recovery, which is 0.2 µs a payment.

## Wrong guesses

- That the passes waited for the writes. They wait for the tables.
- That the rig's first profile was a node's. Its tables lay in memory that had been used before, and so on small pages, which nearly doubled those waits.
- That `free_unread` read nothing. With thin LTO it copied each item onto itself.

## What stands in the way

1. **No part is large.** No function has over a seventh of the applier. A hint's 9.4 keys from disk take about 80 µs, of which the kernel has 35, and nothing of ours over 5. Most of a check is now revm.
2. **On the quiet machine the applier waited for 3.3 to 3.9 µs a payment,** against 0.2 on the busy one, and all that moved to the helper came back as waiting. The cause is not known.
   The two may have shared a core, or slept on the prints' lock, or the store's flushes may have been late. At 9 µs that thread binds at 110,000 a second, so this comes before any pipeline.
3. **Stand-ins and checks without hints** were 10-15% of a follower in that cluster, which is more than all these changes gained.
