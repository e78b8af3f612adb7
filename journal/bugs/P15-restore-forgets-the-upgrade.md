# A restore within a restart forgets the upgrade

- **Found by** the backup tester.
- **Showed:** The restored cluster had the older version.
- **Cause:** The raise was carried over, but not the end of the leave that forbade it.
- **Fix:** A restore ends every leave, and raises the new cluster to its executable's newest version.
- **Test:** `a_leave_at_the_restored_block_does_not_keep_the_version_down`. Restores of old releases' backups go through the raise.
- **Cost:** Nodes of 0.5.0 cannot run what 0.6.0 has restored.
