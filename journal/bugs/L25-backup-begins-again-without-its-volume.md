# L25: a backup that lost its volume began again in silence

Status: fixed

**Found by** the tester of other projects' reports. `backup --follow` wrote a new backup beneath the mount point, and told the cluster that all was well.

**Cause.** No head meant a new backup, and nothing was remembered between runs.

**Fix.** A following run fails unless the backup has the first run's id. A run is bound to one folder. The cluster's folder notes the mount points above each backup, and no new backup begins where one is missing. A new backup says that it is new.

**Not covered.** A cluster's folder that is read-only keeps no note.

**Test.** `a_run_that_follows_a_backup_begins_no_new_one` in `crates/archive/tests/archive/backup_faults.rs`, and `no_new_backup_begins_where_a_volume_is_missing` in `crates/cli/tests/operator/backups.rs`.
