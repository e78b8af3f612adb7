# The state tests' clock outran the disk

**Seen.** At a load average of 400, 28 of Ethereum's state tests failed: one with `txpool is full`, and 27 with "a hint changed the result".

**Cause.** The harness moved its made-up clock 20 ms on each turn of a busy loop, while the store's reads were real. A slow read then lasted for minutes of that clock,
and the leader refused the transaction as overdue. A refusal in one of a case's three runs counts as a changed result. No run computed a different one, as far as the log shows: it does not print the 27 verdicts.

**Fix.** The clock stands still while a preparer or a lane waits for the disk. The cases and their checks are the same.

The test now prints both verdicts. It has since passed in whole runs of the suite at loads of 200-400, but the 27 have not been reproduced with the old clock, so their cause is still inferred.
