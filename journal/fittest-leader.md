# The fittest machine leads, and a starved follower sheds its clients

**Problem.** [The rule for an ill leader](slow-leader.md) needs one vital to be bad outright and three times worse than the others'. Real machines differ by less, and it
matters as much, since the leader's CPU sets the rate. On nine shared machines the first leader lost 20 times as much time to its host as the best, and kept the lead:
`checkout` at 40,000 a second had p99 148 ms under it, and 71 and 96 under the best. And in most runs one slow follower set p99, while its `/health` passed.

[The rules](../docs/failover.md#the-preferred-successor) are in `crates/node/src/vitals`. The measurements below are from one 32-vCPU machine whose load average from other work was 30 to 170, one run each.

## A probe that traffic cannot move

All options here were reasoned, and only the chosen ones built.

| To see | Rejected | Chosen |
|---|---|---|
| Slow memory | Chasing through a large table: an idle node keeps it in its caches, and a busy one does not | 256 lines that are evicted first |
| A host's theft | Stolen seconds: a host takes only time that is wanted, so the leader always loses most. A timed spin: a vCPU that has just woken gets a whole slice | Stolen time as a share of the time wanted, with a floor of half a core |
| Short pauses | The worst lateness, which is the `pause` vital: 10 ms in every 20 is half the speed, and looks well | The share of evenly spaced timers that are late, less the wait for a core |
| Other programs | A thread's wait for a core: the leader's own threads cause it | Their CPU time on the node's cores |

With five nodes on four cores each, `work` was 16.1-17.3 µs on the leader and on every follower alike, from 1,000 `checkout` a second to an overload of 100,000 `bulk`.

**A wrong guess: that other programs' time is independent of traffic.** The test network's tunnel took 1.6 of the leader's 8 cores at 40,000 a second. So a third of the cores is free, where the first
draft had a quarter. Nodes on the same cores are each other's crowd, so they are compared only by their pauses.

## The margin

Simulated: nine machines of 1 to 1.5 times the best one's time, whose hosts take 0-40% (40% times the square of a uniform draw), afresh each minute. Forty clusters, an hour each.

| Hand over when slower by | Moves an hour | The leader's mean time for the task |
|---|---|---|
| Never | 0 | 1.47 |
| 1.2 than any one, without limit | 16.6 | 1.22 |
| 1.5 than two, without limit | 1.5 | 1.28 |
| 1.35 than two, then 1.7 | 1.8 | 1.27 |
| **1.5 than two, then 1.7** | 1.2 | 1.28 |
| 1.5 than four, then 1.7 | 0.6 | 1.31 |

The chosen row has three quarters of the gain for a fourteenth of the moves. A second margin of 1.8 was dropped: a process that was stopped for 10 ms in every 20 measured only 1.6-1.8 times slower.

| The leader | Load, a second | Another led after | Refused |
|---|---|---|---|
| Has 16 cores of 32, from the start | 10,000 | 20 s. That second's p99 was 31 ms, and the one before it 50 | 0 |
| Is stopped for 10 ms in every 20, from the start | 2,000 | 20 s | 0 |
| Gets a busy loop on each of its four cores | 8,000 | 13 s | 0 |
| The same, while other work took 17 cores | 15,000 | Not in 24 s. Probably every node's cores were crowded, but `work` was not recorded | 17,653, by overload |

The heir was the next member by id, which cost no message. It is now named by the leader, since only the heir has a warm cache. Members that disagree about it for a quarter of a second can at worst split one vote.

## A starved follower

| Option | Why not |
|---|---|
| Its calls' p99 alone | An overload, a slow leader or one client's gap fails every follower. Once the balancer takes its calls away it has no evidence, and flaps |
| Its machine alone | A small machine that keeps up would be thrown away. With three loops on each core, one kept p99 at 56 ms |
| A model of its delays, from canary threads | It must be tuned against the cluster's own latency, which varies with load |
| **Late calls on a machine that is much slower than the median** | Chosen. The machine's measure lasts when the calls go |

A follower cannot know why the leader kept a call. But its own delays keep calls in order, so one that later calls overtook is not its fault. The leader hands out the two places, because followers that each
counted the others could all fail in the same quarter second.

On nine nodes at 20,000 a second the starved follower failed `/health` by the sample at 1 s for `checkout` and `banks`, and at 2 s for `bulk`. With eight loops on each core, one whose clients saw p99 84-97 ms failed,
and passed 0.3 s after the loops ended. So 70 ms inside the node errs on the early side.

## Left

- No real host's theft was staged. That part rests on the kernel's counter, and on simulated readings.
- A host that limits a machine only while it is busy looks well until it leads. That costs one move.
- If every call on a starved follower waits for a nonce, none is overtaken, and they count.
- A follower that is late for its disk or its network fails `/health` only at 250 entries behind. That older rule is not limited to two.
- Without the kernel's `schedstat`, short pauses are not seen.
