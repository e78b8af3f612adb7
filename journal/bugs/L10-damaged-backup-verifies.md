# L10: a flipped bit in a backup passed `verify`, and `restore` dropped blocks
Status: fixed

Found by the operator's tester. One bit in the last write of a backup's log, which is a batch of blocks, cost 67 to 107 receipted payments, while
`verify`, `replay` and `restore` all exited 0.

**Cause.** Only the commit mark tells damage from a torn write, and a backup had none.

**Fix.** A run that finishes sets and syncs the mark. It also notes its last block and that block's hash in `notes.json`, which now has a digest,
since a changed setting or halt there went unnoticed too. `verify`, `replay` and `restore` fail on a log that ends before either.

**Test.** `damage_is_reported_and_the_next_run_repairs_it` in `operator/backups.rs` failed on 0.3.0. The script and its control exit 0.

**Cost.** Two more fields in `notes.json`, and one more file. A backup of an earlier version has neither until it is next brought up to date.

**A regression, found by the backups tester.** A backup of 0.3.0 has no mark and no noted head, so damage in its last write still passed for a torn one. Its state
was then past its log, which 0.3.0's `restore` refused. The new one took that for a cut, made the state again from the genesis, and exited 0 without 53 of 100 receipts.
`backup` likewise compared only the shortened log with the cluster's. Both now take a state past the log's end, or an unreadable end, for damage: `restore` asks for
`--to-block`, and `backup` for a new folder. `a_backup_with_no_noted_head_does_not_pass_for_a_shorter_one` failed without this. The script and its control exit 0.
Nothing can show that such a backup's log was cut short after its state's block, and `verify` still passes an unreadable end there.
