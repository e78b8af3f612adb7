# L11: after a rollback, `backup` spoilt the earlier backup
Status: fixed

Found by the operator's tester. Every folder was put back from a snapshot, so the backup was the only copy of later payments. The next `backup`
replaced its store with the other history's, and only then failed its check. No `restore` worked afterwards.

**Cause.** Equal terms and indexes were taken for equal entries, and the store was replaced before it was checked. So a donor with a wrong state
spoilt a backup in the same way.

**Fix.** Before anything is written, the donor must show the backup's last block with the same hash. The new state is assembled beside the old
one by hard links, checked there, and only then put in its place. `restore` makes the state again from the genesis if the backup's store is missing,
damaged or wrong, which also saves a backup that 0.3.0 has spoilt.

**Tests.** `a_backup_that_is_the_only_copy_is_left_as_it_is` and `a_wrong_state_does_not_replace_the_backups` in `operator/backups.rs` failed on
0.3.0. The script exits 0, with `no-verify` and `control` too.

**Cost.** The old state's files keep their room until the check ends.

**A regression, found by the backups tester.** The new state reached the log by a symbolic link, so `backup` failed on a volume that has none. It now has hard links to
the log's files, one for each segment in each run. `a_backups_volume_needs_no_symbolic_links` failed without this. The script and its control exit 0.
Both refuse the call through `strace`; no such volume was tried.
