# What a payment costs before it reaches the executor

With nine nodes on one machine, total CPU sets the rate. A profile at 30,000 `pay` a second gave
about 400 µs a payment over all nodes: 82 in the gateways' workers, 61 in the disk threads (7.5 cold
reads, on followers and leader), 32 in the leader's warmers and 26 in the API. Little of that was
computation. It was thread wake-ups (about 10 µs each in this VM) and cache misses: a dependent random
read of 512 MiB takes 360-430 ns, or 220-250 with huge pages.

## How it was measured

The machine (32 AMD EPYC cores, shared) had a load of 100 to 260 throughout. Runs made one after
another differed by a factor of two, and told nothing. So two clusters ran **at the same time**, one
for each build, and met the same noise. Threads whose code was the same then mostly differed by under a
tenth, so a gain that small is doubtful. Each cluster was

```
forewarn bench --nodes 4 --slots 20000000 --wallets 300000 --cache 1GiB --rate 15000 --seconds 7
```

which gives each follower 5,000 a second, as 40,000 does with nine nodes. Figures are µs a payment over
all nodes, from 3 s of `perf record -a -e cpu-clock`. Most rows below are one pair of runs.

| Gateway workers, warmers and disk threads | Before | After |
|---|---|---|
| `hints` | 159 | 123 |
| `hints`, again | 153 | 103 |
| `self`, 10,000 a second | 201 | 145 |

"After" also lacks huge pages, which were turned off meanwhile to save memory, and has a faster
decoder for a page's prefixes. Nothing here was measured at 60,000 a second, or on a quiet machine.

## Kept

| Change | Before | After |
|---|---|---|
| Workers finish their own reads (whole nodes, by the benchmark's own count) | 365 | 314 |
| A search prefetches its filters and fences (gateway, the search alone) | 9.9 | 6.8 |
| Keys are looked up in groups, which replaced the row above (gateway; warmers) | 85; 44 | 77; 37 |
| A second worker is called at a backlog of 24, not 8 (gateway) | 107 | 98 |
| Eviction in groups of 8 (ns to bring a key into a full 680 MiB cache, one thread) | 1,120-1,200 | 710-840 |
| Two API threads, not four (one call a request, three look-ups; three pairs) | 140, 239, 208 | 117, 178, 213 |

In the table's order, these are commits 26baddd, 968d5a3, 09eb3bd, e6f8353, f0ea7d3 and 391164c. The loser of each row is
that commit's parent.

**Polling.** Workers already napped and polled for values. Now they poll the disk's schedule, in a
lane of their own, and do the read, the checksum and the fill themselves. The disk threads fell from
55 to 2-4, and workers took over the real work. The model is untouched: all lanes share one queue and
one clock, and a read is finished no sooner than before. The danger is a worker that stops polling
while others have joined its lease, or that blocks on its own read. So the disk thread takes over any
read that is 3 ms overdue. The same commit lets a blocking call on an idle device sleep by itself, and
opens files with `O_NOATIME`; those two were not measured apart.

**Groups.** One look-up waits for the shard's lock, the index and the entry, then for a buffer, filters
and fences. Within one key only the store's half can overlap. The leader has a hint's keys all at once.
A follower does not, so its speculations now go in step, one key each.

**API threads.** With batched calls, one thread cost 18 where four cost 26, and two against four showed
no clear difference. One thread would cap a node near 25,000 requests a second, so two it is.

## Tried, or looked at, and dropped

| Idea | Result |
|---|---|
| Naps of 500 µs and gathering for 1 ms, not 250 and 700 | Gateway 101 to 96, warmers 54 to 59, p50 2 ms worse |
| Huge pages for the whole heap | No gain seen: 358 without, 413 with, in a run that refused a sixth. One profile showed faults waiting for the kernel to compact memory. [memory.md](memory.md) tries them for the tables alone |
| Keccak with each word in a 128-bit AVX-512 register | 277 ns against 325-360 at best, 350 against 490 at the median. Seven hashes a payment make that at most 1 µs of the executor's 16, for another Keccak and an instruction of our own in the EVM. The trial was not kept |
| Remembering hashes within a transaction | Reasoned only: `pay` hashes seven different inputs |
| Saving the second and third look-up of a cold key | Reasoned only: with polling they find their lines in this core's cache |
| `mmap` for `pread`, which is about 10 µs on each of the two nodes that read | Reasoned only: mapped pages count as a node's memory, and a failed read becomes a signal |

So `Machine::execute` is no faster. On the executor it is about 3 µs of Keccak, 3 of interpreter and 3
of copying and allocation. On a follower the interpreter costs two to three times that, probably
because each parked run has a machine of its own that has gone cold when it resumes.

## Latency

Timers in the gateway, nine nodes, 15,000 a second, 23 cores busy with other work (the client saw p50
17.8 ms over the whole run):

| Stage, late in the run | p50, ms | p99, ms |
|---|---|---|
| Waiting for a worker, and recovering the sender | 0.4 | 2-5 |
| Speculation | 3.9 | 8 |
| From then until the block is applied here | 8.7 | 15-18 |

Speculation is four or so reads in a row, each with the disk's latency and part of a nap. Only guessing
past a cold key would shorten it, at the price of running twice. The last stage holds the 4 ms block
interval and real fsyncs, which on this shared device took 2.5 ms at the median and 35 at p99.

## Queues under starvation

The gateway refused newcomers once its oldest submission was 400 ms old. That bounds the queue at 400
ms of *arrivals*, which a starved node needs many seconds to work off: one run had refusals at p99
5.8 s. Now both ends of the queue refuse the oldest instead, down to 100 ms (commit 828691c). Later runs, as busy but
not under control, had refusals at p99 140-530 ms. A failover does not touch this queue. Time spent in
the kernel's socket buffers, or on the link to a starved leader, is still not bounded by it.

With `--batch 1 --lookups 3` latency stood at 0.4 to 5 s. My first guess was the API, and my second the
load's reading of only 256 answers a tick, with stalls as the table of descriptors grew. Mending those
two was better in two pairs of five, and worse in one. What mattered was that the load had one thread:
at 8,000 a second p99 was 114-163 ms with one, and 23 with three.
