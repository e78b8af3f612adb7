# The tail in a burst, and after a failover

All runs are the Quillmark test on one quiet machine, unless they say otherwise.

## Two spikes that were not ours

A minute at 60,000 a second had a p99 near 50 ms in almost every second, but 115 ms overall, because of two spikes of 160 and
275 ms.

**Wrong guess: merges.** Nine nodes merging at once on one device looked like the cause, so merges now rest for as long as they
work (80e0ab8). The next run had p99 99 ms and the same two spikes, again 35 s apart. That was the clue: they came at 2.1 and
4.2 million payments. The generator's list of records doubled there, and the copy stalled the generator, which times from the
intended send. With the list reserved beforehand, p99 was 55 ms and the worst payment took 123 ms.

The merges' rest stayed, because the independent fault check had already run on it. **It has no measured gain**, and it halves
the speed of one merge. It should be measured on real disks, and removed if it does nothing there.

## The backlog of a failover

| Build | Pause | Refused | p99 back after |
|---|---|---|---|
| No refusals for 4 s, then the usual 110 ms limit (a442931) | 262 ms | 8,953 | 5.2 s |
| The same, then a 1 s limit for 16 s more (80e0ab8) | 315 ms | 0 | 7.7 s |

The second recovers later because it serves the backlog instead of shedding it. We chose no refusals: a client was told that
a failover is a pause. The cost is that real overload just after a failover gets a second of delay for up to 20 s.

The drain is slow because the new leader has seen only an eighth of the traffic, so its cache is cold, and 60,000 a second is
already 76% of its disk. Its witness sums are usually not built yet either.

On nine 8-vCPU machines at 35,000 a second, each planned move of the leader left 5-8 s or more of backlog, and one leader stayed
near 21,000 a second for 70 s. The cause was not found. One suspect is that a new leader finished its sums on four threads at full
priority, so that scan now runs on idle cores only (c606237). **That change was not measured on those machines.**

Not tried: having followers keep the keys that blocks write in their caches, which would make every node a warm standby for
about 4 µs a payment each (a guess).
