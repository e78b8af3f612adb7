# A lost head, seal or object keeps sound history from being restored

- **Found by** the tester of leads, from the known issues.
- **Showed:** With both copies of a head or a seal gone, or one object damaged in each of two archives, nothing gave the chain.
- **Cause:** A restore trusted one head in one place.
- **Fix:** A seal is made again from its period's objects, and must have its digest. `--or-from` reads periods' objects from other places. `--history FOLDER/salvage` makes up a head. Running nodes make a seal again in the same way. That cannot be done for a thin or damaged period, and is not for two lost seals in a row. A backup that ends before the nodes' logs takes a lost archive's place as [a snapshot does](H26-archive-from-a-snapshot.md).
- **Test:** `operator/going_back/`: `a_backup_that_has_lost_both_copies_…`, `a_damaged_backups_error_…`. `old_history/`: `a_seal_that_is_lost_with_its_copy_…`.
- **Cost:** None.
