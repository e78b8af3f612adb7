# T: a test took a follower's receipt for a sign that its log had the block
Status: fixed

**Found by** a full CI on a machine with a load of 240. `every_usual_tool_deploys_a_cluster_and_loses_nothing_when_it_is_run_again` stopped a follower just after its fourth receipt, and `verify` found three payments there.

**Cause.** The test was wrong. A receipt says that a majority has the block, and the follower that gives it need not be among them.

**Fix.** The test now waits until every node has the fourth payment. It still requires all four in that node's log.

**Cost.** None.

**Likewise,** `first_folders_that_are_copied_again_over_every_node_change_nothing` counts the payments in the log of a node that it has just killed. With that node's syncs slowed by 600 ms, it failed three times of three.
It now waits for that node before the last kill. So does the test of dropped history, before it expects a follower to have dropped some.
`a_halted_cluster_starts_again_beside_a_node_that_was_emptied_for_it` failed in half of its runs under those slow syncs: a follower that had the halt's alarm, but not yet the wrong block, gave a sound copy. It now waits until all have that block.
`a_leader_whose_reads_of_the_log_hang_gives_up_the_lead` made the same assumption, and now first reads that block's state at the node. It was not seen to fail.
