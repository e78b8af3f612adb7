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
