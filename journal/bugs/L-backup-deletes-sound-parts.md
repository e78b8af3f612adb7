# L: after a failed read, `backup` deleted the earlier backup's sound files
Status: fixed

Found by the operator's tester. Reads of the backup's state gave EIO for a while. The run unlinked those parts, the genesis among them, and then failed. No block could be restored after that.
It came with [the mending of backups](H12-backup-cannot-be-restored.md), so no release has it.

**Cause.** A run that mends took any error for damage, and removed the part before it had another.

**Fix.** A suspect part stays where it is, and only the pool gives up its link to it. Once the candidate has passed its check, each of its parts is renamed over any other file of that name.
That also ends a second fault: a run could check one copy of a part, and keep another, damaged one.

The log had a lesser fault of the kind. A damaged last segment was set aside whole, so a run that then failed cost `restore` the sound blocks before the damage. Writing them back at once still left a moment in which a crash did the same.

So a backup no longer sets anything aside. Its last segments are written anew in `end.new/`, up to the noted block and with the old cuts, read back, and renamed over the old ones, newest first.
`a_run_that_is_killed_as_it_mends_the_log_leaves_the_blocks_before_the_damage` failed before. It now kills the run before, at and after the rename.

**Tests.** `a_run_whose_reads_fail_removes_nothing`, `the_copy_of_a_part_that_was_checked_is_the_one_that_is_kept` and `a_run_that_fails_to_mend_the_log_leaves_the_blocks_before_the_damage`,
in `operator/backups.rs`, all failed before the fix. The tester's script and its control exit 0.

**Cost.** Mending needs room for the new copy of a part or segment beside the old one.
