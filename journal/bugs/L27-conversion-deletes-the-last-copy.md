# L27: converting a backup of 0.4.0 deleted the last copy of blocks

Status: fixed

**Found by** the backup tester, after `accept-loss --period`.

**Cause.** The old `data/` went once the new backup reached as far, whatever it lacked before that.

**Fix.** The run fails if the new backup has a gap, and says to choose a new folder.

**Test.** `assert_an_earlier_releases_backup_is_not_replaced` in `crates/cli/tests/history.rs`.
