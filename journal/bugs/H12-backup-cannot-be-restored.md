# H12: a full or read-only volume, or one bad record, blocked every restore
Status: fixed

Found by the operator's tester, and the bad record by the tester of the known issues. `restore` and `verify` failed on a volume that was full or
read-only. One flipped bit in the newest segment failed every `--to-block`, and every later `backup` into that folder.

**Cause.** Both commands wrote a lock and scratch folders in the backup, and opened its log only if it was whole.

**Fix.** `restore` only reads the backup. It copies the entries that it needs into a new log, and checks the new node's folder. Damage after the
wanted block is never read, and an error names the last block that can be had. `verify` and `replay` copy the state to the temporary folder if they
cannot write beside it. `backup` fetches damaged segments and parts again, once the donor has shown the hash of the noted last block. A damaged backup of
an earlier version has no such note, so it can be restored up to the damage, but not mended.

**Tests.** `a_bad_record_costs_only_the_blocks_from_it_on` and `a_backup_that_cannot_be_written_is_verified_and_restored` in `operator/restores.rs`,
and `damage_is_reported_and_the_next_run_repairs_it`, failed on 0.3.0. The three scripts and their controls exit 0.
`an_older_segment_is_mended_too` covers a bad record, a bad footer and a lost file in a sealed segment.

**A bad sector** in the backup's own log failed every run, and every restore if it lay in the last segment. It now counts as damage: `restore` reads up to it, and `backup` writes that segment anew.
`a_bad_sector_in_the_log_is_mended_by_the_next_run`, in `operator/backups.rs`, failed before, and now covers older segments, a footer and `committed` too. `a_run_that_cannot_read_the_log_for_a_while_leaves_it_whole` shows that a passing fault costs nothing.

**Cost.** A restore writes the log by entries, with a sync for each 16 MiB, where it copied files.

Once sound records could be read without their footer, that test failed, since it expected a restore to be refused for a bad footer. It now requires the whole chain in that case, and that `verify` passes after each mending.
