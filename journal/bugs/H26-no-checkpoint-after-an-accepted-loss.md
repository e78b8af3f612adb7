# H26: after `accept-loss`, an archive could not be restored until its next checkpoint
Status: fixed

**Found by** running the testers' script for `verify` after `accept-loss` again. It failed 7 of 9 runs, though single runs had passed. A tester had met the same.

**Cause.** A restore needs a checkpoint 512 blocks after the last gap. Accepting a loss made none due, so the result depended on where the last one fell. `verify` said so truly, but no alarm did.
A backup that was begun within 512 blocks of a gap had the same fault, and reported success.

**Fix.** The cluster's state does not say where a lost period ends, so each node's roll call reads that from the seals. A checkpoint is due once the chain is 512 blocks further, and `archive-behind` lasts until it counts.
A backup takes one at the same point, and its runs fail until then, with the block to wait for.

**Tests.** `an_accepted_loss_brings_the_checkpoint_that_a_restore_needs_and_an_alarm_until_then` and `a_backup_that_ends_soon_after_a_gap_says_so_and_takes_a_checkpoint_once_one_is_of_use`. Both failed without the fix.

**Cost.** At most one more checkpoint for each accepted loss.
