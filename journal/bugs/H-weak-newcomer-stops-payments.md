# `add-node` counted on a newcomer with a wrong clock, and stopped all payments
Status: fixed

**Found by** the operator tester, in a cluster of five with two nodes gone. The sixth raised the majority to four, and only three clocks agreed.

**Cause.** The fix of H10 looked at members' clocks and room before a restart or a removal, and not before an addition.

**Fix.** `add-node` gives the leader the newcomer's time and room. If they are worse than the leader's, it makes the check that `restart` does, for the larger majority.

Three fixes failed first. All had the leader go by what the newcomer said of itself to its peers.
1. Two members that had just been killed still counted, since their last word was fresh. The new test showed it.
2. A sound newcomer was refused in a third of the runs of `a_replacement_on_its_predecessors_host_holds_up_no_other_change`. The leader forgets non-members four times a second.
3. A newcomer asks only the members in its copy of the log for the time. If too many of those had gone, it was refused for good. The tester of the fix found that.

The check was at first a request of its own. So a second command's whole addition could come between it and the first one's, and two weak nodes passed where one would do.
They are now one request. That was found by reading, and the gap was a few milliseconds: `of_two_newcomers_with_wrong_clocks_that_come_at_once_only_one_is_added` failed before only with a pause put into it.

**Tests.** `a_newcomer_with_a_wrong_clock_is_not_added_if_the_majority_would_need_it`, in `crates/cli/tests/clocks.rs`, failed without the fix.
`a_newcomer_that_knows_few_of_the_members_that_are_left_is_added`, in `members.rs`, failed with the third.

**Cost.** None.
