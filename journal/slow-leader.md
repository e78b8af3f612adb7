# A leader that is slow, not dead

**Problem.** Every failover rule looked for a leader that had stopped. On nine machines, an heir whose host withheld a core refused 67,000
payments in nine seconds, and would have led for ever. On one machine at 40,000 a second, a leader that was held to one core, or frozen for
140 ms in every 200, refused about 20,000 a second for as long as we watched, beside eight idle followers.

The hard part is that overload looks the same from inside. A move under overload gains nothing and costs a cold cache.

## Options

| Option | Result |
|---|---|
| Hand over when the leader's fsync is what commits wait for | Sees a slow disk only, not a starved process or a slow network. Reasoned |
| Hand over after refusing for some seconds | Moves leadership round and round in every burst that is too large. Reasoned |
| Followers judge the leader by their clients' latency | Needs agreement among them, and a way to tell overload too. Reasoned |
| The leader compares its throughput with a *proven rate*, and hands over in a *slump* | Released (`sequencer/src/slump.rs` at eb74cb0), and withdrawn |
| **Every node measures its own machine in the same way, and the leader compares** | Chosen (a0a930f). [The rule](../docs/failover.md#a-slow-leader) uses the ordinary handover, so it adds nothing to consensus |

The proven rate did catch both faults in 2-3 s, with 15,000 to 48,000 payments refused. But a rate says as much about the traffic as about the
machine. Fed synthetic samples, it made 157 moves an hour from a shared slowness that came and went. We bounded that, and thought it enough. Then on
nine machines a change of workload to `auction` made a healthy leader hand over as "too slow". It also left a leader unprotected for its first 20 s.

## The disk is the hard vital

Cores, speed and pauses are the same whatever a node does, short of using all its cores. A disk's latency is not: the leader reads far more than
a follower, so a full disk beside idle ones looks like a slow one.

| Way to compare disks | Result |
|---|---|
| Latency alone | With every disk capped alike, the leader's read took 127 ms and the followers' at most 1 ms. It would hand over |
| A standing benchmark on every node | An idle node is not idle, and a short burst fits within what a capped disk allows after a rest. Reasoned |
| **While the leader's disk waits, followers read at three times its rate, and must be seen to reach twice** | Chosen. It costs nothing while all is well |

Pages are counted by the kernel (`/proc/self/io`), so merges and scans count, and a modelled read does not. A leader that is merging
asks for more than followers will try, and is not judged meanwhile.

## Measured

Five nodes on one 32-core VM, whose load average from other work was 40 to 150. Each had its own network namespace, loop device and
`blkio` cgroup. The load was `checkout` on 200 MB, with a 64 MiB cache. One run for each figure.

| Fault | Load | On the leader alone: handed over after | On all five, for 20 s |
|---|---|---|---|
| 2,000 reads and 2,000 writes a second, real disk | 4,000 a second, falling to 600 | 2.1 s; 2.0 s | No move |
| The same, with followers that read nothing (`--warming self`) | 3,000, falling to 300 | 2.4 s; 2.3 s | No move |
| The same under `--disk io2`, whose reads come from memory | 10,000, and 9,900 carried | Never: the cap was not felt | No move |
| Caps of 1,000, 500 and 300 under `io2` | 10,000, and 5,800 to 9,400 carried | Never: where we sampled them, commits took under 40 ms | |
| A cap of 100 under `io2` | 10,000, falling to 3,200 | 1.9 s | |
| One core of 32 | 4,000 | 1.9 s | |
| 100 ms added to what it sends | None | 2.0 s; 2.2 s | No move |

The vitals cost an idle node 0.35% of a core, of 3% in all, and four reads a second. Their reports ride on the clock's messages.

## What we got wrong

The others first reported their median. A slowness that came to all by fits, and to the leader a little more often, then singled it out in
the simulated test. They now report their third worst reading in ten, while the leader is judged by its third best.

## Left

- **A full link can move leadership once.** In one run the links went through a relay that could not carry the load. The leader's round
  trip rose to 125 ms against the others' 26, and it handed over. Its successor fell ill in the same way and stayed, as designed, even when
  it was then really delayed. A queue and a long path cannot be told apart without a pause in the traffic.
- A host that withholds one core of several is seen only if the probe happens to be on it. [A slower rule](fittest-leader.md) now counts stolen time.
- Where the kernel keeps no I/O counts, disks are compared by latency alone.
- The slow machine stays a follower, and its own clients stay slow: it gives a receipt only once its own log has the block.

## A trouble that has ended

A node that had been cut off for 4 s was made leader half a second after its return, and handed over 30 ms later: eight of its last ten readings still said that a majority was
2 s away. That used up one of the cluster's four handovers. Three runs of cutting, healing and `move-leader` each met it within half a minute. A leader is now judged only once it
has led for eight readings, and the same runs passed 120 rounds. Asking only that the newest reading be bad was the other option, but links return one by one, so that one may be stale too.
