# `add-node` counted on a newcomer with a wrong clock, and stopped all payments
Status: fixed

**Found by** the operator tester, in a cluster of five with two nodes gone. The sixth raised the majority to four, and only three clocks agreed.

**Cause.** The fix of H10 looked at members' clocks and room before a restart or a removal, and not before an addition.

**Fix.** The leader refuses a newcomer that lacks its own means, if the members that have them would be no majority of the larger cluster. Refusing every such newcomer was the first plan.
But one whose copy of the log names members that have since gone cannot agree on the time until it has been added.

The first fix counted members by what they had last said of themselves. The test then failed, since two that had just been killed still counted. It now uses the check that `restart` does.
The second refused a sound newcomer in a third of `a_replacement_on_its_predecessors_host_holds_up_no_other_change`'s runs: the leader forgot what non-members had said four times a second.

**Test.** `a_newcomer_with_a_wrong_clock_is_not_added_if_the_majority_would_need_it`, in `crates/cli/tests/clocks.rs`, failed without the fix.

**Cost.** An addition takes 0.6 s longer.
