# A restore after a jump of block time lifts rules

- **Found by** the backup tester.
- **Showed:** A rule that had been in force was scheduled for next year.
- **Cause:** Rules kept dates from the time that was given up.
- **Fix:** Decrees have the newest block's time. What was in force then holds from the restored block.
- **Test:** `operator/going_back/`: `a_rule_that_was_set_while_…`.
- **Cost:** None.
