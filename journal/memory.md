# Resident memory

**Problem.** A node should stay within its `cache` setting plus 1 GB, and preferably plus 0.5. With a 1 GiB cache the
leader took 2-3.3 GiB.

**Decision.** mimalloc on small pages. It meets the first bound, misses the second under overload, and costs about 5% of
CPU against huge pages on a machine that has them to spare. The machine was swamped throughout (load 60-280 on 32
cores), so memory figures are firm and CPU figures are not. [An earlier trial](execution.md#the-allocator) agrees.

## Allocators

One binary with each allocator preloaded, nine nodes, `pay`, and a 1 GiB cache that stays mostly empty. Huge pages make
its whole table, about 0.8 GiB, resident at once. Each group of rows ran at the same time. CPU is µs a payment.

| Offered a second | Allocator | Peak MiB, leader / follower | CPU, leader / follower |
|---|---|---|---|
| 7,000 | mimalloc, huge pages | 1,636 / 1,410 | 199 / 59 |
| | **mimalloc, small pages** | 554 / 430 | 211 / 63 |
| | jemalloc, huge pages, 4 arenas | 1,149 / 1,060 | 204 / 63 |
| 10,000 | mimalloc, huge pages | 1,913 / 1,450 | 146 / 42 |
| | The same, never purging | 2,295 / 1,520 | 151 / 43 |
| | The same, never purging, and built with `MI_ENABLE_LARGE_PAGES=0` | 1,571 / 1,280 | 153 / 42 |
| 12,000, twice | **mimalloc, small pages** | 674 / 495; 695 / 490 | 178 / 62; 175 / 52 |
| | Huge pages, `MI_ENABLE_LARGE_PAGES=0` | 1,136 / 910; 1,242 / 970 | 195 / 88; 176 / 57 |

Much of the waste is mimalloc's 4 MiB pages for objects of 84-512 KiB: one for each size in each of 120-140 threads.
Without them, huge pages looked like the answer, until the last group. A thread that first touches a huge page waits
while the kernel finds and clears one, and in the first of those runs the applier took over four times its usual samples.

## Huge pages only where they pay

| Attempt | Saved | Cost | Verdict |
|---|---|---|---|
| A thread that promotes stretches which are three quarters resident (commit 8b74bf0) | A third of the write buffer's insertion, and nothing visible in total | 1,027 of 28,667 samples at 13,000 a second, and 20-30 MiB. Only a third of the heap stayed promoted | Reverted |
| `MADV_COLLAPSE` on the cache's indexes, as one table, and on reused write buffers | About 250 of 22,000 samples | Atomic cells, and an `unsafe` call | Not kept: 1% is within the noise |
| Never purging, on small pages | Nothing | 25-60 MiB | Not kept. Later, [counting faults](sealing-cost.md#page-faults) led to purging seldom |

## The cache on huge pages

A quiet profile put 30% of the warmers' look-ups on two prefetch instructions, which wait for the page walk. But a shard's entries
take 2 MB, too little for an aligned huge page.

| Option | Verdict |
|---|---|
| The shards' arrays end to end in one table | The first key of each shard brings in a huge page, so an idle node holds its whole cache (reasoned) |
| Fewer, larger shards | More contention, and the indexes are still too small (reasoned) |
| Chunks from a shared arena | One more dependent load in each look-up (reasoned) |
| **Stripes: the shards take turns in rows of 512** (bf3e32a) | The table fills from its start, and an address is arithmetic. Kept |

Side by side with its parent's build, together with [hashes in lanes](sender-recovery.md#the-hashes-around-it), the warmers went from 57.7 to 52.5 µs.
The two were not measured apart. The indexes are touched at random, so their 80 MB are resident after the first few hundred keys.

## Under overload

Four nodes on `gp3`, `pay` with 20 M slots offered at 45,000 a second for 100-110 s. MiB over the four nodes:

| Cache | Served a second | After 20 s | At the end |
|---|---|---|---|
| 1 GiB, 72% full at the end | 33,000 | 725-793 | 1,283-1,410, level for the last 20 s |
| 128 MiB | 25,000 | 478-504 | 722-841 |
| 128 MiB, starved of CPU, refusals taking 14 s | 17,000 | 520 on one node | 1.0 GiB at most |
| 128 MiB, purging at once | 23,900 | 584-652 | 679-843 |
| 128 MiB, `MI_ENABLE_LARGE_PAGES=0` | 23,000 | 665-727 | 766-851 |

So a node takes 0.6-0.9 GiB beyond what its cache holds, of which 192 MiB is recent blocks. **It is not shown to be flat.**
With the small cache, nodes were still gaining up to 2 MiB a second at the end. Page faults on one node came from small
objects on the API and gateway threads, and from the applier. That fits queues that reach new peaks and leave the heap
fragmented, but a leak has not been ruled out, and no run was longer than two minutes.

## A longer run

In a ten-minute soak with a 512 MiB cache, the leader rose from 790 to 948 MiB. Reading the store, the log and the ledger found nothing
unbounded. By calculation the store's filters take about six minutes to fill their room at that rate, which fits the rise, and a merge held up to three
copies of a 256 MiB part's filter; parts are now 64 MiB. With a 64 MiB cache, which fills at once, the leader of five stayed between 608
and 692 MiB from the 24th second to the 160th (sampled every eight), at 20,000 a second on a busy machine.

The store's third of the cache is mostly unused at first, and [is not lent](small-store.md#not-done).

## The `saturated` scenario

It reported growth of 24% and 12% in the second half of 10 s runs. That was the recent blocks and the cache filling, which takes about 20 s. Beyond
that, the leader's memory follows its queues' peaks, and comes down again. Its resident MiB, with a 41 MB cache:

| Run | At 20 s | Peak | At the end |
|---|---|---|---|
| `heavy`, 68 s, alone | 369 | 399 | 396 |
| `heavy` and `pay` side by side, 108 s; both stalled for up to a second near the 60th | 406; 460 | 553; 727 | 545; 667, both level for the last 40 s |
| The same on five nodes, 150 s, starved of CPU, accepted p99 3.5-5.6 s | 585; 651 | 795; 1,112 | 712; 982 |

The scenario now runs for 60 s. [A slower creep](#a-creep-under-steady-load) was found later.

## Pages that threads own

Under overload with three look-ups for each payment, followers passed the bound, and stayed there when idle, although purging was eager. `mi_collect`
only looks at the calling thread's pages. The 32 look-up threads decode blocks that other threads free, so each kept its own.

Five nodes with a 64 MiB cache, so a bound of 1,088 MiB; `mix` offered at 120,000 a second for 15 s, on a swamped machine. Within a run each follower
had its own variant, so that they shared the load. Peak MiB:

| Variant | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| As it was | 1,290, and 1,147 when idle | | |
| A pool's thread ends after 500 ms; after 50 ms | 1,091; 1,071 | | |
| It calls `mi_collect` between jobs | 1,040 | 1,062; 1,074 | |
| That, and no 4 MiB pages while purging is eager | | | 1,005; 1,062 |
| **That, and no 4 MiB pages at all** | | 960; 979 | 982; 981 |

Eager purging begins at 960, so the last row holds that line. The first guess, that the look-up threads were all of it, was two thirds right. Objects of 80-512 KiB
were padded just past 512 KiB, which gives each its own pages. `MI_ENABLE_LARGE_PAGES=0` does the same without padding, and [later replaced it](#padding-is-not-free). The cost in CPU was not measured: the machine was too busy. Peaks are `VmHWM`, and no run had a real cap.

## Code that waiting transactions have read

A pack was counted by its keys, and a key may bring 27 KB of code. 6,000 held payouts to twelve such wallets each took the leader to 1,214-1,425 MiB, with a 64 MiB cache.

| Option | Verdict |
|---|---|
| Count code in each pack | One hot contract would count thousands of times, and a full budget stops everyone's batches (reasoned) |
| Share equal code between packs | Passes this test, and not one with more wallets (reasoned) |
| Packs keep no code, and the state keeps the last 48-96 MiB | 460-490 MiB. But warmers pushed out each other's code before it was run |
| **That, and a warmer has 128 cold codes under way, and a job is charged for them** | Kept: 565-650 MiB. |

That bounded the memory, but other payments waited for 1.7 s. The burst was admitted at a payment's cost, its code was read on the payments' preparers, and it had
left memory by each job's turn, when it was read again one job at a time. Each row adds to the last. The figure is other payments' p99 in ms beside 6,000 such
payouts, in one run each on five nodes of a swamped machine:

| Change | p99 | The leader's peak MiB |
|---|---|---|
| Before | 1,700 | 565-650 |
| Five or more cold codes are left unread until the job's nonce is next. They are then read in the large tier, with 512 codes of the sender's next jobs. A scout passes over a contract whose code is cold, and so finds all twelve at once | 617 | 403 |
| A function's cost includes loading its code, and a queued job is charged again if its function has meanwhile proved costly | 172 | 352 |

The first of those left a spike at the start of *every* burst, where only the first was expected. The executor saw the warm run alone, and lowered the guess to a payment's again.

On nine machines, the `cold-code` run gave `checkout` p99 45 and at most 94 ms. The payouts ran at 1,200 a second, and a fifth were refused once for load.

## A creep under steady load

`saturated` on nine machines grew by 15% in its second half. **It is no leak.** An allocator that counted live bytes by thread and size showed 383-388 MiB on a leader
from the 16th second to the 48th, while its resident size went from 350 to 488. (About 120 MiB of what is live is buffers that are never wholly touched.) Recent blocks are
vectors of 4-100 KB, whose sizes drift with the load. The pages that they leave stayed resident for 30 s, or stayed with their thread for good.

One run of five nodes, each follower with its own variant. Resident MiB:

| Variant | At 36 s | At 80 s | Page faults, 32nd to 64th second |
|---|---|---|---|
| Freed memory is returned every 30 s | 406 | 472 | 18,000 |
| And each thread gives up its empty pages every second | 378 | 425 | 23,000 |
| Returned every second | 349 | 391 | 52,000 |
| **Both** | 348 | 360 | 65,000 |

Returning every second [costs a burst half a fault a payment](sealing-cost.md#page-faults). So the wait is now a second for each 16 MiB that the last return freed, which
bounds those faults at 4,000 a second, whatever the load. As built, a leader of four on a swamped machine grew by just over 10% under `heavy`, and by 9.4% under `checkout`.
That is at the limit, and was not measured again on nine machines.

`checkout` also misses that scenario's latencies: on nine machines accepted p99 was 320 ms, and refusals took 114. Two causes showed in a local run's seconds. A new leader's credit is
1.2 s of an assumed 40,000 a second, which is five seconds of this disk, and the queue that it admits lasts beyond the warm-up. After that p99 stays at 245-360, where `heavy` has 125-150 on nine machines.
Probably that is because `checkout`'s senders sign ahead, so an accepted payment can wait for a refused nonce to be sent again. Neither was changed.

## Under a real cap

Each of nine machines ran its node in a memory cgroup of 1,500 MiB, for a cache of 500 MB. The `overload` run and then `cold-code` took the leader to 1,325 MiB, and the followers
to 1,372-1,374, which is where eager purging begins. None was killed. Every cgroup was at its limit throughout, because a modelled disk reads through the page cache, which counts against it.

## Padding is not free

Padding is never touched, but it is made of freed pages that are still resident. A block's vectors are 80-512 KiB and are kept for seconds, so a leader in a burst stood at the line where purging is eager.
One took 4.1 million page faults for 5.5 million payments, about a tenth of its CPU. `checkout` at 62,000 for 60 s on nine machines, one run each, with a cache of 477 MiB:

| | The leader's peak MiB | Page faults | p99 |
|---|---|---|---|
| Padded | 1,255 | 289,000 | 89 |
| **Built without large pages** | 1,063 | 226,000 | 87 |

The flag is in `.cargo/config.toml`, so a build must start from the source's folder. A test fails without it.

## The last freed first

Under revm a fifth of the executor's time was one instruction: mimalloc's load of the next free block. A page's blocks are mostly freed by the sealers, and all of those are handed out before one that the thread has just freed.
Each thread now keeps its last 15 freed objects of each size up to 2 KiB. Together with fetching a call's data and cold code ahead, that took `vesting` from 30.6 µs to 25.8, and left `clearing` at 121. The two were not timed apart.
Objects that leave the thread, such as logs, still miss. LLVM 22 crashed while it inlined this allocator, so its methods are not inlined.
