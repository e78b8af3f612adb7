# The lattice stays on the leader

**Problem.** The leader takes 64.6 µs for a `checkout` on nine machines, and the goal is 50. The lattice is the sealers' largest part, and the plan was to move it to followers.

**Decision.** It was not built. This is arithmetic on earlier measurements, not a trial.

| µs a `checkout`, at 60,000 a second | Leader | Each follower | All nine |
|---|---|---|---|
| Measured: the leader computes it, and one follower in turn checks it | 64.6 | 61.5 | 557 |
| Two followers in turn compute it, at [2.5-3.4 µs](leader-cost.md#not-built) each | 61.2-62.1 | 61.8-61.9 | 557 |

- **It saves the cluster nothing.** Two machines must compute each result, so the work only moves. When it was planned, followers were expected to have room. They are now within 5% of the leader.
  So the busiest node gains 4% at most, and nothing once the leader has become 3 µs cheaper by other means.
- **A header would name an older block's root,** since a receipt carries the block's hash and cannot wait for another round trip. Checkpoints, rejoin, archives, corrections and `verify` each compare a state with its own block's root.
  Forty source files in fifteen crates name the root or the lattice. Each would need both forms for good, since released blocks keep their hashes.
- **A root would be known only after its block had been shown.** A new leader would have to collect those that the last one was still owed.

**What would reopen it:** a leader that is over 10% busier than its followers after the cheaper changes, or processors without AVX-512, where the lattice costs about three times as much.
