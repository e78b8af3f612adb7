# Old founders mustered before a later member had noticed that its leader was gone

Status: fixed

**Found** by `old_founders_wait_for_later_members_whose_disks_fail`, whose one seed began to lose a committed entry with no change to the
rules of consensus. Over 20 seeds, the same story lost one in 3.

**Cause.** Every founder loses power and restarts on a disk from before the cluster grew. They do not know to ask the later members, so a muster
listens for polls: 120 ms in the simulation, and 370 ms on real nodes. But a later member that still followed the dead leader said nothing until
its election timeout, of over 300 ms. One that lags in applying waits 300 ms more, and one that cannot stand polled only at each timeout.
In the trace, the leader was last heard at 2,566 ms and the founders voted at 2,745.

**Options.** Listening for the longest timeout would slow every cold start, and was not built. A node that is still copying already polls every
100 ms, for this very reason.

**Fix.** So does any follower that joined after the founding, while it hears no leader. These polls move no term and start no election.

**Test.** The story is unchanged. Over 100 seeds it loses nothing. In two of them it fails its check that node 0 is the one that waits: in the one
that we traced, node 1 had the best old log. Neither the loss nor the fix was tried on real nodes.
