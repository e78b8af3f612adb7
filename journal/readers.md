# Readers

**Problem.** A profile of 0.1.0's leader gave reads 20-28 µs a `pay` and the cache 12, against floors of 3 and 2. Each key was a shard's lock,
three times over with prefetching. Each miss was a lease with an allocated waiter, a pin, a boxed callback and a hand-over to the one thread
that finished all real reads. Code and totals, which every payment reads, were each one contended lock.

**Decision.** A worker owns a `Reader`, asks it for a level of keys for a whole batch, and keeps the values. So nothing has to stay in the
cache for anyone, and waiters and pins are gone. Three parts sit behind it.

| Part | What changed |
|---|---|
| The cache (`crates/state/src/cache`) | Sets of sixteen under a version word. A miss reads one line of memory and a hit two, and neither writes to a hot one. Names are hashed in lanes. [coherence](coherence.md) has the leases, and [eviction](eviction.md) the policy |
| Look-ups (`crates/store/src/lookups.rs`) | One version of the store for a batch, and one read for each page that the batch needs |
| Rings (`crates/disk/src/ring.rs`) | The worker submits and finishes its own reads: its own AIO context, or its own lane of the model's one schedule |

## What each gains

`crates/state/examples/reads.rs`, built with LTO, three alternating runs on a 32-vCPU Zen 5 machine at a load average of 60-120. A payment reads twelve hot keys,
two of a Zipf wallet and six cold ones, of which two are one struct and one is absent. "Before" is 5ddaac8: the same `Reader`, on 0.1.0's cache, callbacks and
witnesses, with a few more allocations than 0.1.0's own callers made. CPU is in µs a payment, the disk's threads included. Each row leans on one part.

| | Before | After (130ea14) |
|---|---|---|
| The twelve hot keys, one thread | 0.86-1.09 | 0.35-0.56 |
| The same on each of four threads | 1.1-3.0 | 0.56-0.62 |
| Reading, `io2` | 52-84 | 21-30 |
| Reading, the real disk (two runs) | 74-78 | 45-46 |
| With [witnesses](witnessed-hints.md#tokens), 2^20 buckets | 17-20 | 5.7-6.7 |
| A follower making them | 95-190 | 60-73 |
| `apply`, in ns a write | 228-310 | 311-352 |

**The floors are missed.** A modelled read still costs about 4 µs here, of which the kernel's look-up and copy of the page are half. A real one costs more.
**`apply` got dearer,** though its visit to the cache is cheaper: a write now takes two Keccak hashes for its tokens, which with their encoding are over half of it.

The nine-machine test's processors have next to no shared cache, and a poll's pages push everything else out of a core's own. There, finding a read's job and
filling its entry took 1.3 of its 5.5 µs. So a poll now learns first which reads have ended, and prefetches for all of them. That was not timed there again, and here it
is lost in the noise.

## Options

| Option | Verdict |
|---|---|
| Sharing a page's read across batches too (793cb63) | Its table missed the processor's cache at each completion, about 0.2 µs, for the rare page that two batches want within a millisecond. Dropped |
| Stepping over a page's other entries without decoding them | Kept. About a tenth off the page's handling, where I had guessed a third |
| Keys used once bypass the cache altogether | Saves one prefetched line of a miss that costs 1-4 µs, and makes every second use a miss too. They take the staging way instead (reasoned) |
| Mapping the files, under a model | Would spare the copy, and make the model cheaper than any real disk (reasoned) |
| io_uring | Measured within 10% of AIO before this work, and Docker forbids it |

## A real disk's load, from many threads

The load was the reads made, over the rate seen while reads waited for one of 128 places. With a ring for each worker, reads also wait because their
worker is busy, and that must not pass for a full device. So each look reports how long its reads have *surely* been with the device: those still unfinished,
since the last look. A stretch of 2 ms in which that adds up to a depth of 96 is one in which the device was full, and the rate is learnt from those.

`cargo run --release -p forewarn-disk --example measure`, four threads that look every 150 µs, single runs in this order:

| Disk | Offered | Delivered | Mean | Load |
|---|---|---|---|---|
| `io2` | 30,000 | 29,914 | 707 µs | 0.12 |
| | 200,000 | 198,803 | 961 µs | 0.78 |
| | 300,000 | 253,840 | | 1.00 |
| `gp3` | 100,000 | 79,851 | | 1.00 |
| Real, never yet full | 30,000 | 28,914 | 834 µs | 0.05 |
| | 300,000 | 101,838 | | 1.00 |
| | 30,000 | 28,952 | 957 µs | 0.30 |
| | 70,000 | 67,368 | 1,884 µs | 0.79 |

Until a device has once been full its rate is unknown, and its load reads low, as before. While other programs had the same disk, it gave 46,000-56,000, and 30,000
read as 0.9-1.0.

## The write buffer under shuttle

`crates/store/src/buffer/races.rs` runs the real buffer's writer against a reader, in every order of their steps on its links. No key is lost, torn or old, a range has each key
once, and no value is seen before its block's postings. Linking a node before its value is copied fails all three tests, and inserting entries before postings fails the last. At
first the former passed: the arena reused the last schedule's memory, which held the same bytes. Values now differ in each schedule. Shuttle does not check that
`Release` and `Acquire` are strong enough.
