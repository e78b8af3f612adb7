# A newcomer with a full disk blocked every change of members
Status: fixed

**Found by** the core tester. The newcomer's disk filled between its copy and its admission. `add-node` waited without end, and once it was interrupted `remove-node` failed with "another change is under way", also for a dead member.

**Cause.** The leader gave an addition up only if the node was silent for 10 s. This one answered, and stored nothing.

**Fix.** It also gives up on one that has stored nothing for as long, and says that its disk may be full.

**Test.** `a_newcomer_that_stores_nothing_does_not_hold_up_other_changes` failed before.
