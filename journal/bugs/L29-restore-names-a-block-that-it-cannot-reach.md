# `restore` names a block that it cannot reach

- **Found by** the backup tester.
- **Showed:** The advised `--to-block` failed, while `--as-archive` gave the newest block.
- **Cause:** The error considered neither that undoing crosses the damage, nor later checkpoints.
- **Fix:** It advises `--to-block` only with a state before the damage, and `--as-archive` only after reading the blocks that it needs.
- **Test:** `operator/going_back/`: `a_damaged_backups_error_…`.
- **Cost:** One more read of the newest blocks, after a failure.
