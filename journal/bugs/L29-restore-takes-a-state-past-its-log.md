# L29: `restore --no-verify` could make a cluster whose store was ahead of its log
Status: fixed

**Found by** seeds 10216 and 10290 of [the seeded story](../seeded-story.md). The restore succeeded, and the new cluster failed at its first entry. It was not shown on real nodes.

**Cause.** Damage after the last block does not stop a restore, which ends the new log there. But a checkpoint of that block may have been made after the lost entries. The new cluster's own entries then had numbers that its store had passed. The final check caught that, unless it was skipped.

**Fix.** Such a state is refused, and the restore goes on with the next, as for a damaged one.

**Test.** `a_restore_takes_no_state_that_is_past_the_entries_which_it_can_read`, which fails without the fix.

**Cost.** None.
