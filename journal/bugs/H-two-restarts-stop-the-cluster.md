# Two `restart` commands at once stopped a cluster that had a member down
Status: fixed

**Found by** the operator tester, with five nodes of which one was down. Both commands passed their check, and the two nodes that were left could not lead.

**Cause.** The check that a node can be spared reserved nothing, and a node answers the leader until it really stops.

**Fix.** The leader notes a *leave* for each node that it spares, for a restart or a removal, and does not count that node for another. The command ends the leave.
If the command is interrupted, the leave runs out after 30 s. A lock on the roster would not have covered other copies of `operator/`.

Leaves are in the leader's memory, and the tester of the fix showed that `remove-node` of the leader, which moves the lead first, forgot them. So a node that has been asked to restart
also tells every member that it cannot be counted on.

**Tests.** `commands_that_run_at_once_do_not_count_on_each_others_nodes` and `a_new_leader_does_not_count_on_a_node_that_is_restarting`, in `crates/cli/tests/operator/strength.rs`, failed without their fixes.

**It came back.** A command that was held up between its leave and its restart still overlapped with another, if the lead moved meanwhile. Leaves are now [in the log](../rolling-upgrades.md#leaves), and the node takes its own.
The first test now holds a command up at that point, across two changes of leader.
