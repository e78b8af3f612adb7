# Larger batches for hinters and preparers

## The problem

On four real nodes at 12,000 `checkout` a second, a hint took 220 µs, which was two fifths of a follower. A preparer took 41 µs, where the rig gave 25-30.
Both profiles were flat. But the same functions were dearer on a hinter than on a preparer: a program took 29 µs against 11.

A hinter held four payments, so all six threads were awake, and each woke every 250 µs for one or two values. Sleeping and waking showed as only 15% of its samples.
The rest was probably spread over every line, since a thread that wakes finds its code, tables and branches cold.

## Decision

A hinter holds 48 before another is woken, and naps for 500 µs while it has twelve. While batches have twelve or more, a preparer waits 1.5 ms after the last, or for 128.

Four nodes at 15,000 a second, on a shared machine at a load of 20-40, one run each. Runs that other work disturbed are left out. CPU is µs for each of the cluster's payments, and a follower hints a third.

| A hinter holds; naps for | Hinters | A follower | Ms until the hint | p50 |
|---|---|---|---|---|
| 4; 250 µs, as before | 76.7 | 184 | 6.2 | 25.4 |
| 32; 250 | 46.0 | 153 | 7.0 | 22.4 |
| 64; 500 | 35.2 | 135 | 7.9 | 22.5 |
| 64; 800 | 38.0 | 140 | 10.3 | 27.8 |

| In the same runs, preparers wake another at; wait for | Preparers | Ms in preparing |
|---|---|---|
| 32; nothing, as before | 35.5 | 1.6 |
| 128; 1 ms | 33.8 | 1.1 |
| 128; nothing | 32.6 | 0.8 |
| 256; 2.5 ms | 29.0 | 2.5 |

By itself, on the leader alone at 40,000 and side by side, 192 and 2 ms took the preparers from 25.0 and 25.7 to 23.0 and 23.3.
**A saturated node gains little,** since its batches were large already.

## Nine nodes on one machine

One build with thin LTO and [switches](../experiments/preparer-switches) ran each row in turn, three times, alone on 32 vCPUs. Each row is on top of the last. No answer was wrong. The host was busy in the runs marked *.

```sh
forewarn bench --workload checkout --size 1GB --wallets 150000 --rate 20000 --warm-up 3 --seconds 5 --then checkout:36000 --budget
```

| At 20,000 | Hinters, µs | A follower | Preparers | p50 | p99 | Receipts a second, offered 36,000 |
|---|---|---|---|---|---|---|
| Before | 31.8, 30.6*, 34.0 | 121, 128*, 119 | 53, 75*, 55 | 28, 381*, 30 | 61, 692*, 49 | 19,500, 14,100*, 22,000 |
| **Larger batches** | 17.7, 22.3*, 19.9 | 96, 121*, 103 | 45, 63*, 49 | 30, 107*, 32 | 45, 433*, 52 | 27,400, 14,900*, 20,500 |
| **[Smaller buckets](smaller-buckets.md)** | 18.6, 19.4, 18.2 | 98, 102, 97 | 46, 47, 46 | 30, 32, 30 | 46, 50, 46 | 25,600, 20,800, 23,200 |
| Checkers nap for 500 µs | 20.6*, 19.2, 18.4 | 105*, 100, 97 | 51*, 47, 47 | 34*, 32, 31 | 87*, 47, 50 | 17,900*, 24,400, 25,000 |

So a hint takes 43% less, a follower 17% and a preparer 13%. **The price is about 2.5 ms at p50.** The rate in an overload varies too much to show a gain.
The checkers' longer nap saved them 0.8 µs of 10.5, and was not kept.

A hint's witnesses are now also put together in one step. Appending them was 2.4% of a hinter's samples. That is in every row, and was not timed alone.

## A wrong guess

[This was tried before](follower-cpu.md#what-showed-no-gain), and showed nothing, because those clusters were starved. So were five of the eleven runs here, and in those the old setting took 37 µs too.

## What failed

The preparers' µs, on the leader alone at 30,000 `checkout` a second, in three rounds side by side with [switches](../experiments/preparer-switches). A fourth round was starved.

| Attempt | Preparers | Verdict |
|---|---|---|
| None | 25.1, 24.5, 26.0 | |
| Leaving out a program's last pass, which the executor repeats | 24.8, 23.9, 25.4 | 2%, and a late fork's keys would go unread. Not kept |
| Fetching all of a payment's witnesses before its first pass | 25.3, 24.3, 25.4 | Within the noise |
| 32 runs advance together, not 16 | 26.5, 24.7, 26.4 | A loss |
| 64 benches, so that a hinter's passes need not start again | Hinters on real nodes: 40.5 against 39.7 | Nothing |

Of a preparer's time, programs take 29%, the cache and witnesses 33%, and signatures 20%. No line has over 2%.
