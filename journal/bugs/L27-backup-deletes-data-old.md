# L27: `backup` deleted any folder named `data.old`

Status: fixed

**Found by** the backup tester, and the tester who followed the manual. Alarms advise moving `data/` aside, and that is the obvious name.

**Cause.** A conversion used that name while it deleted, and every run finished the job.

**Fix.** The name is `forewarn-replaced`. A `data.old` that 0.5.0 left when it was killed stays, and may be deleted by hand.

**Test.** `an_operators_own_files_beside_a_backup_stay` in `crates/cli/tests/operator/backups.rs`.
