# An overload's queue belongs ahead of the hints

## The problem

Past its capacity the cluster's rate fell, by up to half, and refusals outlasted the overload. On nine machines the leader was 12-21% idle meanwhile, and 15-38% of checks had no hint's values.
Every test on the made-up clock passed, since their limit was the leader, their hints took no time, and a check cost the same however old its hint was.

`pipeline/tests/pipeline/levelling.rs` adds those three things, and clients that treat refusals as the benchmark's do. It carries 10,000 payments a second. Where checks are the limit, the leader could do twice that,
and a check takes twice as long if a third of a second's payments came since its hint. **That cost is the model's assumption, so its figures show a mechanism and not a gain on machines.**

| In the model, with checks as the limit | Before | After |
|---|---|---|
| Share of the capacity carried, offered 1.1; 2; 6 times it | 0.53; 0.59; 0.64 | 1.00 in each |
| Refused in the third second after those, of 8,500 | 0; 6,130; 2,656 | 0 |
| Only runs, at twice the capacity | 0.64 | 1.00 |
| Beside a flood, the others' p99 | Refusals | 81 ms, and 252 in its first 1.5 s |
| Refused in 12 s after a pause of 0.9 s, at 85% load | 108,017 | 0 |
| 64 relayers whose hints take 90 ms, with the leader as the limit | 0.70 | 0.98 |

There were three causes.

- **The leader outran its checks.** It paused once its oldest block was 200 ms old, by which time it had made twice that much work. Hints aged behind that, checks slowed, and the queue stayed long after its cause had gone.
- **Hints were made on admission,** however long the queue then was.
- **The pace of runs was a window of 75 ms that included the hint's time.** A run waits for its slowest hint. When that took longer the leader idled, and its lower rate narrowed the window further.

## Each part by itself

With that part alone switched off.

| Without | Result |
|---|---|
| Executing only as fast as blocks pass (`leader/flight.rs`) | Twice the capacity gets 0.61, and the pause refuses 108,167 |
| Asking for a hint shortly before its turn (`leader/queue.rs`) | The first 4 s at twice get 0.69, not 0.97. The pause refuses 122,200 |
| Having gateways wait for that as soon as a queue stands | Those 4 s get 0.78 |
| Hinting nothing behind a gap amid refusals | 0.10 hints are wasted for each receipt at twice, and 0.43 at six times, not none |
| Stretching the pace while the leader idles | The relayers get 0.69 |
| A flood's giving way while single payments are late | Their p99 is 208 ms. The cluster carries 1.00, not 0.97 |
| Refusing first at a follower whose hints are late | With one slow hinter, 19,237 payments go without their hints, not 4,703 |

## On real nodes

baf58770 and 8dff9583 ran in turn, three times each, with thin LTO, on 32 quiet vCPUs without AVX-512 IFMA. No answer was wrong. `replay` was not run.
The flood has the traffic of the scenario's `in-order`, on a state that holds only its two workloads.

```sh
forewarn bench --holding bulk --size 1GB --wallets 75000 --warm-up 8 --seconds 10 --workload checkout --rate 20000 --alone 64 --beside bulk:80000 --lone --queue 8000 --budget --series --check-values 1000
forewarn bench --workload remit --size 400MB --wallets 50000 --nodes 5 --threads 64 --connections 1600 --queue 500 \
    --rate 20000 --warm-up 2 --seconds 3 --then remit:30000,remit:40000,remit:80000,remit:80000 --check-values 1000 --budget
```

| | Before | After |
|---|---|---|
| Beside the flood: others refused | 0 | 0 |
| Their p50, ms | 119, 90, 166 | 54, 49, 60 |
| Their p99 | 294, 206, 354 | **296, 212, 226** |
| Seconds with p99 within 100, of 54 with the warm-ups | 0 | 33 |
| Relayers offered 80,000: thousands a second, over both steps | 24.9, 27.0, 24.1 | 29.2, 28.6, 29.0 |
| The worse step, as a share of the run's best | 88%, 89%, 89% | 96%, 92%, 96% |
| Checks without hints then, stand-ins' included | 70-113% | 16-23% |

**`flood` still misses.** Most seconds have p99 70-90, but each run has two or three of 200-350, eight seconds in. The 16,384 nonces that were admitted at the onset end about then.
The guess is that the flooder's window empties, and its next one has not been refused. The model does not show it, so [the patch](../experiments/overload) for that was not kept.
`bank`, the other floods and nine machines were not run.

## Losers and wrong guesses

- **How much may be in blocks.** With 100 ms the model did best, and with 160 six times the capacity got 0.56, under a harsher rule for a hint's age. But on robbed machines a block takes 58 ms on average with no overload. So it is 130.
- **Two changes to the credit** [gained nothing](../experiments/overload): keeping it while the backlog shrinks, and spending it faster in a great overload.
- **Asking by a job's turn,** when that was within 50 ms of the work served. Later arrivals overtake, so the turn came long before the job ran, and the pause still halved the rate. It now goes by how many are asked.
- **A flood's share came back slowly even when nobody else was paying.** A bank was then refused 2,919 times after an overload.
- **The simulation's flood took 26 s to drain, of 20 allowed.** Over twelve seeds it took 16 s on average, with the changes or without, and 21 at worst without.
  A very slow leader gave its preparers 256 jobs, so first nonces grew overdue behind later ones. It now gives out at most half a second's work: 9.5 s on average, and 16 at worst of sixteen.

## Handing over

A leader that is 1.2 to 1.5 times slower than others kept the lead while it refused payments. [Smaller margins](fittest-leader.md#the-margin) were rejected for the moves that they make when speed does not matter.
So the margin is now 0.3 less only while the leader has had a queue or refusals for 10 s. That is tested on simulated readings alone.
