# One node that can read nothing of its log holds up a cold start
Status: fixed

**Found by** the tester of the recovery fixes, a model. Nothing was lost, but the cluster stayed down until the reads worked, or that node's `data/` was emptied.

**Cause.** A node that cannot open its log [votes by what it can read](L-passing-fault-blanks-the-only-copies.md). If bad sectors hide the log's end, only the commit mark bounded what that vote left out, so without one it cast none.

**First weighed, and not built.** Voting as a disk that is wholly empty. A fault of a few seconds would then cost any number of receipts beside old disks that show nothing.

**Fix.** After 10 s it votes as an emptied disk, and only for a log that has the entry in its `remembered` file, which is outside `data/`. So it counts as one of the tolerated faults, and that file bounds the rest.

**Test.** `a_node_whose_whole_log_fails_reads_does_not_hold_up_a_cold_start`, which was an expected failure. Another model checked its replacement.

**Cost.** Such a cold start takes 10 s longer. A node that cannot read `remembered` either is still waited for, as one that is down is.
