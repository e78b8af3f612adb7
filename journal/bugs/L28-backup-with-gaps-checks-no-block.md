# L28: a new backup of a cluster with any gap checked none of its blocks

Status: fixed

**Found by** the backup tester, by reading. A test then showed it.

**Cause.** Once write sets were ordered dropped, or a period was lost, the check began at the backup's first checkpoint. That is the chain's head.

**Fix.** It begins 512 blocks after the last gap that the backup received, or at the genesis if it received none.

**Test.** `a_new_backup_is_checked_from_soon_after_its_last_gap` in `crates/archive/tests/archive/backup_faults.rs`.

**Cost.** Such a first run takes as long as any other.
