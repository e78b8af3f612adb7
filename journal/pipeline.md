# The pipeline, rebuilt

## The problem

Release 0.1.0 carried 16,000 `checkout` payments a second on nine machines, and under 10,000 of a mix. Its gains on `pay` came from
mechanisms that only fitted `pay`: a hot total voided every rehearsal, and a hint warmed 32 keys. It had 128 constants, and only its executor
could be simulated.

## The shape

Three state machines, `Gateway`, `Warmer` and `Leader`, with thin drivers. They took the place of three crates. [Warming](warming.md),
[overload](overload.md) and [programs](programs.md) have entries of their own.

| Choice | Instead of | Why |
|---|---|---|
| Admission on the executor's thread | A lock shared with the links | One state machine, which the simulation runs whole. It costs that thread about 3 µs a payment, and an offer waits behind a costly job |
| Warmers keep the values, in the job's pack | Filling the cache and pinning | A key that is used once never enters the cache, and nothing can be evicted between the read and the turn |
| The executor remembers writes while any pack is older | A fixed 12,000 keys | At 60,000 a second that was 20 ms of `checkout` |
| A box for each job, freed by the sealer | An arena for each batch | Not built. Holds and lanes let one job outlive its batch by seconds. Allocation is now about 6 µs a payment over all threads |
| Hashing each key where it is used | Resolving it once to a handle | Not built. A look-up in the ring of writes costs its cache miss, not its hash |

## The machines decide

The nine test machines are shared. On most of them a pointer chase over 8 MB takes 140-220 ns a step: other guests take the L3, and only the 1 MB
L2 is ours. On a few, at times, it takes 16-30 ns. So code that a microbenchmark put at 2 µs took 10 there, and the roofline is cache lines
touched. Some hosts also steal up to half of a follower's time, which sets the tail.

## What each change gained

`checkout` offered at 60,000 a second, on one set of nine machines whose leader had no L3. These are single runs of 6-8 s with thin LTO, and
two runs of one build differed by up to a fifth, so only the large steps mean anything. The release gave 14,500-15,300.

| Step | Receipts a second | The leader's CPU |
|---|---|---|
| The new pipeline with programs and batched signatures, on the old cache, without LTO (5f5f6af) | 19,200 | Preparers 113-125 µs, executor 21-25 |
| A cache without locks, and each worker's own reads (793cb63), with thin LTO | 29,900 | Preparers 105-121, executor 19 |
| A witness for every read | 39,700-40,800 | Preparers 57, executor 15 |
| The executor at nice -20, and later stages above earlier ones (24c1df2) | 48,900-49,400 | Executor 14 |
| Smaller runs, cheaper sealing, three cores left for later stages (c065094) | 52,400-56,600 | Preparers 42, executor 12, sealers 14 |

**A witness for every read.** The first version kept the old controller, which asked for just enough witnesses to hold the leader's disk at 80%. That
made sense when a witness cost as much as a read. Now a read cost the leader 5.5-7 µs and a witness about 2, with its bytes. At 20,000 a second
the preparers took 2.6 cores with the controller and 1.0 with a witness for everything, while a follower's hinters took 0.54 and 0.56. So the controller
is deleted (50abe8a still has it). The price is 2 KB a payment into the leader.

**Priorities.** In overload the executor ran 60% of the time and waited for a core 35%, with 1.6 cores idle. I took that for a bad scheduler and tried pinning.
It was arithmetic: at nice -10 beside threads at -5, its share of a core is 64%.

## What failed

| Attempt | Result |
|---|---|
| Pinning each preparer to a core | 40,900 against 39,700 |
| Pinning the executor, sealers and preparers apart | 47,200. Nice -20 gave as much, and is safe when nodes share a machine |
| Spinning at idle priority, so that no vCPU halts | 20,000, against 40,000. The trial was spoiled: the spinners were in another scheduling group, and got half of the machine |
| Spinning instead of napping, on followers and the executor | Hinting fell from 3.8-15.9 ms to 2.9-12.5, but p99 was no better: 182 against 126 |
| Returning freed memory at once above 768 MiB | A leader in a burst crossed that line, and spent 7% of its preparers' time on TLB shootdowns |

**No witness was used for the first hour on separate machines.** Each host had imported the state for itself, under a salt of its own, so no witness
matched any key, and nothing counted that. `init --salt` and `forewarn_witnesses_missing_total` came of it. The release's first figures there were
taken again for the same reason.

**Four hinters shared 2,500 payments a second**, each napping and taking one or two. A pool now gives work to its first thread that is awake. The hinters'
CPU did not fall; p99 at 20,000 was 79 ms, against 86-157 in the runs before, which may be chance.

## The ring of writes

The executor's table of recent writes was a hash table with deletion. It is now zlib's kind: a ring, a table of the newest number for each hash, and a link
back in each entry. Forgetting is free, and a look-up's one miss can be fetched ahead. By the profile that took look-ups and forgetting from 3.3 µs a
payment to 1.5-2.

## What was left in 0.2.0

The rate tripled, but the rate within p99 100 ms did not: it is 20,000-30,000 `checkout` a second. At 20,000 on a busy host, a follower's 35 ms were
6 hinting, 4 preparing and waiting on the leader, 14 committing, and the rest trips and batching, on a network whose round trip is 3 ms. With 0.1.0's
`pay` on quiet machines, the whole was 16.

**A slow follower sets p99.** Each has an eighth of the traffic. One whose host took over 3 of its 8 vCPUs had a mean of 460 ms over a sweep where the
others had 90-100, and made p99 0.2-2 s. I first read that as a regression. A build from before the suspect commits, run beside the new one, had
p99 85 against 70. `bulk` suffers most, since a run of nonces passes through every follower.

These were not tried:

| Idea | What it should move |
|---|---|
| A follower that falls behind stops hinting at once, or says so in `/health` | The tail, and `bulk` |
| An arena for each batch, and building a program's result off the executor | Cache misses on the preparers and the executor |
| The lattice hash on followers, with a lagged root | 5 µs of the leader's 105. It needs a new block format |
| Running a lane's plans off the executor | `auction`, whose executor takes 28 µs |

## Up to the burst

With [forward first](windows.md#forward-first) and the [shorter commit](commit-path.md), `checkout` saturated at 50,000-59,000. Runs are single, of 10-15 s with thin LTO on nine
machines, under one leader. Its host moves all its threads' times by 15% between runs, so a change is judged against the sealers and the applier, which it did not touch.

**A wrong guess: the scheduler.** Threads waited for a core 20-50% of the time while 1.5 cores idled. Pinning the executor, and then each preparer and sealer, left the preparers' waits as they
were. The wait is a halted vCPU's waking: about 180 µs, 7,000 times a second for the links alone.

**The test was also unfair.** Leadership had moved to a fitter machine after the generator chose its followers. So the leader served an eighth of the clients, without witnesses: 1.0 reads a payment, not 0.1-0.3.

| Change, each on top of the last; `checkout` at 66,000 | Preparers, µs | Over sealers and applier |
|---|---|---|
| Before | 31.3 | 2.05 |
| Sixteen drafts go through all their levels before the next sixteen, and are handed over at once | 36.0 | 1.93 |
| **A pass goes on from where it stopped for a level** | 27.8 | 1.75 |
| A new run's empty vectors are fetched ahead. Dropped | 29.3 | 1.80 |

| Tried beside it | Result |
|---|---|
| Blocks of at most 5 ms | p50 46 against 50, p99 86 against 79, and 9% more CPU. Dropped |
| No helpers for sealing | Sealing took 9.0 ms against 6.2. They stay |
| The whole heap on huge pages, never purged | 70.8 µs against 76.7, but 1,640 MB resident against 1,230 |
| Only the small objects of the path's threads there, in 96 MiB | Nothing: 74.9 against 71.4. Dropped |

`auction` and `mix` are bound by the executor instead. Its µs for `auction` at 40,000, each on top of the last:

| Change | Executor | p50 / p99 |
|---|---|---|
| The ring's table rules out absent keys, and a window is searched where its nonce should be | 24.3 | 5% refused |
| Jobs and their windows are fetched three ahead, in a lane's retrial too | 23.0 | 3% refused |
| **A newcomer joins its lane untried** | 20.3 | 42 / 65 |

A newcomer's first attempt only started reads that its lane would not wait for. At first later jobs still ran on a plan that lacked those who had joined, and wasted a third more reads.

The ring also copied itself whenever it grew, and the profile showed the executor clearing new pages. It now grows by chunks. That was not timed by itself.

`mix` at 60,000 still needs 13-15 µs of the executor, or 85% of it, so any hiccup becomes a queue. A fifth of that is admission, and a seventh is `auction`'s two further attempts. These were reasoned, and not built:

| Idea | What stands in its way |
|---|---|
| Admission and the wait for hints on a thread of their own | They share the windows with the executor |
| A thread that repeats a lane's last call, to read ahead of a hot counter | A call that reverts stops it, and its wasted reads have no bound |
| The sealer merges a block's writes | It saves only one copy of lines that are in the cache |
