# H11: `restart`'s trial passed what then ended the node
Status: partly fixed

Found by the tester of the known issues. The node ended or never served after a restart with: the peer port on the old public port, two
listeners on one port, another cluster's keys, a moved or loopback peer port, or root in a folder given to a user.

**Cause.** The trial bound one address at a time, and knew nothing of the running node but its ports.

**Fix.** The running node tells its successor its id, its cluster's certificate and its peer address. The trial refuses another id or cluster,
listeners that overlap, a changed peer address at which `cluster.members` does not arrive, and root in a user's folder. A restarted node frees the
public port that it leaves before it opens the others, so that case now works.

**Test.** `settings_that_would_take_a_node_out_are_refused` in `operator/restarts.rs` failed on 0.3.0. `restart-trial-passes-fatal-settings` and
its control exit 0.

**Cost.** A node behind a port mapping changes its peer port by a full restart.
