# From an old roster, `resume --lost` skipped the guard against a fork
Status: fixed

**Found by** the tester of the operator's fixes. Five nodes had grown to seven. Three were silent and one was empty, and an old copy of `operator/` forced the start without `--lost-are-stopped`. 20 of 20 receipts were given up.

**Cause.** The guard counted only the roster's hosts, so a member that it did not list passed for stopped. Its majority was that of the operator's list, which is too large if the cluster has shrunk. The tester showed the first, and the second was found by reading.

**Fix.** A member that was not asked counts as silent. The guard has since [stopped counting a majority](forced-start-beside-a-working-majority.md), so the size of a list no longer matters.

**Tests.** `an_old_roster_does_not_take_members_that_it_cannot_ask_for_stopped` and `an_old_roster_does_not_count_removed_nodes_towards_a_majority`, in `crates/cli/tests/members.rs`, failed without the fix.

**Cost.** From an old roster, a forced start can need `--lost-are-stopped` although the unlisted members are stopped.
