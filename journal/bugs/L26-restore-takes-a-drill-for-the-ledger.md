# `restore` takes what it cannot read for absent or damaged

- **Found by** the testers of leads and of outside services.
- **Showed:** With the ledger's heads unseen, a drill was restored in silence. An outage of 3 s was called damage.
- **Cause:** A folder without heads counted as empty, and every error as damage.
- **Fix:** Folders and heads are listed twice. A folder with checkpoints and no head is an unknown history. An outage fails the command, with no advice but to run it again.
- **Test:** `operator/going_back/`: `a_drill_is_not_taken_…`. The outage was shown only by the tester's script.
- **Cost:** A folder whose heads were deleted on purpose makes `--history` needed.
