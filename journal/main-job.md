# The main job, and why it takes several machines

## The job

A client sends a signed payment to any follower and gets a durable receipt. The number is receipted payments a second
while p99 stays within 100 ms, on state twenty times the cache, on a disk that takes 500 µs a read. The customer needs
20,000 a second, and 60,000 in bursts.

Throughput alone was rejected as the number: a deep queue buys it with seconds of delay. So was gas a second, which says
nothing about cold reads.

## Why not one machine

- **Durability.** A receipt must survive the loss of any four machines, so five hold every block anyway.
- **One thread that waits is hopeless.** At 3.3 cold reads of 500 µs it manages 600 payments a second.
- **Finding the keys costs a second execution.** The leader can do that itself (`self` mode), as reth and geth do. Hints
  move that work, and the JSON and connections, to machines that are otherwise idle.
- **One disk has a ceiling.** 256,000 reads a second is 77,000 `pay` payments, and 80,000 is 9,500 `heavy` ones. No
  prefetching passes that. Followers' disks can, through [witnesses](witnessed-hints.md).

Figures from elsewhere bracket the problem (from the research before the design; not measured here). MegaETH reports 55,000
a second with all state in a terabyte of RAM. Tempo reports 20,000 with half-second blocks and state that fits in memory.
One serial EVM thread does about 150,000 token transfers a second from memory. So we expected a single executor to be enough if it
never waits.

## Where the bottleneck went

| When | First limit | How we knew | What moved it |
|---|---|---|---|
| First run | Total CPU: 454 µs a payment over nine nodes, 88 of it signatures | `perf`, by thread | [Sender recovery](sender-recovery.md), [followers](follower-cost.md), [applying](apply-cost.md) |
| Also | The executor: 18 µs a payment | The same profile | [The executor's cost](executor-cost.md) |
| Nine separate machines | The executor waited for a core 28% of the time | `/proc/PID/task/TID/schedstat` | A higher priority |
| One quiet machine | The executor again: 90% busy at 60,000 a second, with eleven cores idle | Per-thread CPU, each second | [Rehearsals](executor-cost.md#rehearsals) |
| One machine, 65,000 a second | Total CPU again, 366 µs a payment, where the leader's disk also filled | `perf`, by thread | [Stand-ins](stand-ins.md), [smaller cache entries](eviction.md), [gentler steering](witnessed-hints.md#steering), one-unit builds |
| One machine, 78,000 a second | Total CPU, 370 µs a payment. Merges on all nine nodes at once tipped it over | Run-queue waits by thread, each second | [Recipes](recipes.md), [wide merges at different times](apply-cost.md), hashes in lanes, the cache on huge pages |
| One machine, 0.1.0 | Total CPU again: about 190 µs on the quietest host, near 140,000 a second, and 270 µs and 95,000 on another day. The leader's disk is full from 82,000, and its executor 75-80% busy | The same. Threads wait for cores while six of 32 idle, as this kernel packs them | Not moved. By source line the profile is flat: signatures are 8%, and nothing else passes 1.2% |
| One Zen 3 machine | Total CPU near 55,000, three tenths of it signatures | The leader took 160 µs a payment | [Four recoveries at once](sender-recovery.md#avx2-after-all) |
| Nine machines, 0.1.0 | The leader's eight vCPUs in all, near 45,000 a second | Per-thread CPU; about 1.5 vCPUs are the test network's tunnel | Larger batches of forwards, and later rehearsals: from 38,900 to 49,100 saturated, one run each. Later bursts of 60,000 gave 37,800 to 59,200, by the machines, so that gain is not sure. A backlog also costs the leader its witnesses, and nearly half its rate |
| Nine machines, `checkout`, 0.1.0 | The executor and the warmers, near 15,000-23,000: a hot total voided every rehearsal | Per-thread CPU | [A new pipeline](pipeline.md), with [programs](programs.md) and a witness for every read |
| Nine machines, `checkout`, 0.2.0 | The leader's cache misses, at 49,000-70,000. For `auction` and `bulk`, its executor. The tail is the slowest follower's | The same, and each machine's stolen time | [Forward first](windows.md#forward-first), [a shorter commit](commit-path.md), and [less work for each payment](pipeline.md#up-to-the-burst) |
| Nine machines, 0.3.0 | For `checkout`, the leader's cores, near 66,000 and beyond; in a burst's second minute, its own reads. For `mix` and `auction`, its executor | `--budget` | Not moved |

## Smaller things that were tried

| Change | Result |
|---|---|
| The release build as one unit (7c03f7d; its parent has thin LTO) | Timed alternately, three runs each: the leader's CPU 8-14% lower with no overlap, followers unchanged, peak rates overlapping. The build takes 151 s instead of 62. A first attempt on a starved host showed nothing |
| Warmers and sealers at a higher priority | No clear gain: saturated near 82,000 a second before and after, one run each |
| Holding the sums' scan back while the leader queues (7bc1fad) | Refusals while filling a cold eight-vCPU leader at 30,000 a second: 23,500 before and 9,600 after, one run each |
| `target-cpu=x86-64-v3` | Side by side, the leader 158 µs against 163 and the followers 285 against 276. No gain, so the build still runs anywhere |
| Blocks of up to 14 ms instead of 8, turns of up to 24 jobs instead of 8, and fewer workers awake (9c0af3a) | At 90,000 a second, with values a little larger than those kept: the leader 93 µs against 104, p50 32 ms against 40, p99 75 against 70. One run each. At 20,000: 112 against 121, and the same latency |
| Naps of 500 µs in a burst | No less CPU. Dropped |
| The applier ahead of the gateway (8849eb7) | No measured gain: its one run fell into the witnesses' [windup](witnessed-hints.md#steering). Kept, as it waited 40% of its time for a core |
| Relaying blocks through followers | Reasoned only. The leader's links cost the same at 20,000 and 40,000 a second, so the cost is by the message, and most messages come in |

## What we got wrong

The trials before the design put a token transfer at 5-8 µs and a cold get at 7-11 µs, each alone on a thread. In the
product the same code costs two to three times as much, because every stage runs on a different core from the last, and
the other hyperthread is busy. Most of the speed work was about cache lines and wake-ups, not instructions.

We also lost time measuring on a machine that was building and testing at once. Profiles by share stayed useful there.
Latencies did not.

And a quiet machine is not a steady one. Within half an hour, with nothing else running, one binary's leader went from 112 to 133 µs a payment, and
another's highest rate from 91,000 to 73,000. Only code that misses the cache slowed, so we blame the host's other guests. We first took it for a
regression, and spent three experiments on it.
