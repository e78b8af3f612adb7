# The commit quorum

**Problem.** A receipt promises a block durable on the leader and two followers, and any four of nine nodes may fail at
once. Those are different numbers: three copies do not survive four lost disks.

## Options

Latency is from a model, not the product: 400,000 draws of an `io2` write and fsync on each node, with 0.2 ms for the
round trip, and no queueing.

| Commit when durable on | Nodes to elect | Survives | p50, ms | p99, ms |
|---|---|---|---|---|
| The leader and two followers | 7 | Two dead nodes; two lost disks | 1.01 | 2.31 |
| Any five (plain Raft) | 5 | Any four, but breaks "durable on the leader" | 1.11 | 1.52 |
| **The leader and four followers** | 5 | Any four | 1.15 | 2.31 |
| The same, with four followers dead | | | 1.60 | 3.06 |

Two more followers cost 0.14 ms at the median and nothing at p99, so the small quorum buys almost nothing and gives up
half the tolerance. The price is the leader: waiting for one particular disk puts
that disk's whole tail on every receipt, 0.8 ms at p99. The promise asks for it.

## What follows from it

- The leader sends a block while it flushes it, so the two waits overlap.
- One slow disk, the leader's, now stops all commits, which plain Raft would ride out. So a leader resigns when a write
  fails or none finishes for 1.5 s. That limit is a guess: far above a busy fsync, so that load alone moves no leader.
  Receipts pause for that long when a disk hangs.
- A follower announces a commit only once it has flushed the entry itself, so its store is never ahead of its log.
- A commit notice rides on the next entries if any are going out. Otherwise it goes at once, and is not answered.
- Four is the smallest cluster, since its majority is three.
- Only trusted followers count: see [old-and-empty-disks.md](old-and-empty-disks.md).

The simulation's `Durable` checker counts flushed copies at each announcement. It catches a commit before the leader's
flush, and an acknowledgement before a follower's, on its first seed.
