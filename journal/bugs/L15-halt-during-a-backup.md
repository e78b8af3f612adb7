# L15: a backup that spanned a halt restored the wrong block as sound
Status: fixed

Found by the operator's tester. The audit halted the cluster while a backup was copying. `backup` and `restore` exited 0, and the new cluster
showed 1,000,001 wei for a payee of 1 wei, with no alarm.

**Cause.** The command asked about a halt only before the copy. Its check, and that of `restore`, scanned the store, which was older than the block.

**Fix.** It asks again after the copy and after the check, of every node with an alarm. A run that ends early leaves its blocks unnoted, and `restore`
takes those only by `--to-block`. `restore` now applies all blocks to the new store before it checks it, so a wrong old value fails the restore even if
no follower audited that block. A halt that comes after a backup has ended is noted by the next run.

The tester also proposed that `clear-halt` correct a root without a halt. That is not done: a restore no longer makes such a cluster, unless told
`--no-verify`.

**Test.** `a_halt_during_the_copy_is_noted` in `operator/backups.rs` failed on 0.3.0. The script and its control exit 0.

**Cost.** `restore` applies the blocks that came during the backup's last run, which each node did before.
