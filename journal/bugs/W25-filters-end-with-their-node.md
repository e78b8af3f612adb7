# W25: ethers' listeners fell silent when their filters' node was removed
Status: fixed for a running node. Open for one that dies

**Found by** the clients tester of 0.5.0, and [left as too much work](P-filters-of-a-removed-node.md). ethers ignores `filter not found`, and polls on.

**Cause.** A cursor lived only on the node that its id names, and nobody heeds a removed node.

**Fix.** While `remove-node` drains it, the node sends its cursors to a member that has just agreed to take them. It freezes each between polls, sends it once, and keeps it only on a refusal. So no two nodes move one cursor, and a lost message only ends filters.
The lasting map that was feared is not needed. An heir announces whose filters it has four times a second, and is asked when the first keeper has none. Its own restart or removal passes them on like its own.
A node of 0.5.0 declines to inherit, and answers `filter not found` for a filter that has moved.

**Tests.** `filters_give_each_change_once_while_their_node_and_others_are_removed`, on real nodes, fails without the fix. `a_filter_passes_from_heir_to_heir` was written after it.

**Cost.** An heir's announcements, and a scan of each node's filters four times a second.

**What is left.** A node that is killed, or is down when it is removed, takes its cursors with it. Expected to fail: `a_filter_outlasts_the_death_of_its_node`.
A copy on one other node would be stale whenever that node had been out of reach, and would then repeat events. So each poll with changes would need a majority's note before its reply, and another after it. That was not tried.
