# operator-8: a flipped bit in a backup's `notes.json` passed `verify`
Status: fixed

Found by the second tester of the operator's tools. `restore` then refused the backup, or gave every node a changed setting.

**Cause.** The file had no checksum, and no check read it.

**Fix.** It has a digest, which `verify`, `replay`, `backup` and `restore` check. `restore` says what is lost without the file, both when it refuses a
damaged one and when there is none.

**Test.** The end of `damage_is_reported_and_the_next_run_repairs_it` in `operator/backups.rs` changes a setting in it. That test fails on 0.3.0, at an earlier step.
The script exits 0, with `setting` and `control` too.

**Cost.** None. Notes of earlier versions have no digest, and are believed.
