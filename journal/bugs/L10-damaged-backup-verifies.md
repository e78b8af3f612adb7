# L10: a flipped bit in a backup passed `verify`, and `restore` dropped blocks
Status: fixed

Found by the operator's tester. One bit in the last write of a backup's log, which is a batch of blocks, cost 67 to 107 receipted payments, while
`verify`, `replay` and `restore` all exited 0.

**Cause.** Only the commit mark tells damage from a torn write, and a backup had none.

**Fix.** A run that finishes sets and syncs the mark. It also notes its last block and that block's hash in `notes.json`, which now has a digest,
since a changed setting or halt there went unnoticed too. `verify`, `replay` and `restore` fail on a log that ends before either.

**Test.** `damage_is_reported_and_the_next_run_mends_it` in `operator/backups.rs` failed on 0.3.0. The script and its control exit 0.

**Cost.** Two more fields in `notes.json`, and one more file. A backup of an earlier version has neither until it is next brought up to date.
