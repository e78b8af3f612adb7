# A forced start waits for a node that is no longer a member
Status: fixed for a removal. Open for an addition that was given up

**Found by** a tester of the latest fixes, a model. It came with [the fix for later members](L-forced-start-misses-a-later-member.md). Node 5 was added and removed, and all stopped. From an `operator/` that had seen neither change, `resume --lost 0,1` was refused, since node 5 did not answer. Nothing is lost, and adding 5 to `--lost` gets past it.
A second trigger is a forced start that gave up node 5's addition. The next one asks for it again.

**Cause.** A head counts as current if it names all of its writer's members, so a removal reaches it only with the next period or order. In the second case the given-up history's head stays, and the members of all heads are asked.

**A wrong guess.** That the command could leave out the nodes that its census has as removed. That list is only the operator folder's, which it heeds already. A node's report names no removed nodes, so a log that has the removal looks like one that missed the addition, and only the first makes it safe to go on.

**Fix.** A head is written again when it lacks a removal. A forced start then meets the same head as it would have after the next period.

**Test.** `a_head_learns_of_a_members_removal_with_no_new_period_or_order`, which was expected to fail. The second trigger has none.
