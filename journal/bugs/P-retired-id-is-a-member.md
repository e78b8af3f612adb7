# An id that the roster had retired stayed a member that no command could see
Status: fixed

**Found by** the operator tester. A newcomer was given up, and its id then joined from another copy of `operator/`, or through an `add-node` that was still waiting.
`remove-node --destroyed` exited 0 and removed nothing, and `status` failed for good.

**Cause.** The roster followed the log only in one direction: it never took an id out of `retired`. And the log did not know of a newcomer that was given up.

**Fix.** [Giving a newcomer up bars its id](X1-removed-keys-still-work.md), which ends both triggers. A roster of 0.3.0, or a forced start that gives up a removal, can still disagree with the log,
so a member of the log now leaves `retired` and `silenced`. The log is asked under the roster's lock, or one command could undo what another has just noted.
`add-node` asks whether its id is still free even while its newcomer is down. It used to wait for ever.

**Tests.** `a_member_that_the_roster_has_retired_is_listed_again_and_can_be_removed` and `an_addition_ends_when_its_newcomer_is_removed`, in `crates/cli/tests/members.rs`, failed without the fix.

**Cost.** Commands on one roster take turns while they ask the nodes.
