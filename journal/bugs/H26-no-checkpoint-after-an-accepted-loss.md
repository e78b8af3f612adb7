# H26: after `accept-loss`, an archive cannot be restored until its next checkpoint
Status: open

**Found by** running the testers' script for `verify` after `accept-loss` again. It failed 3 of 4 runs, and 4 of 5 at 7b61fa4d, though single runs had passed. A tester had met the same.

**Cause,** by the error's words. A restore needs a checkpoint 512 blocks after the last gap. Accepting a loss makes none due, so the result depends on where the last one fell. `verify` says so truly, but no alarm does.

**Not tried.** Making one due, as for [an archive that has caught up](H-filled-archive-has-no-checkpoint-that-counts.md). It has no test yet.
