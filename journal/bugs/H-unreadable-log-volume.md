# One node that can read nothing of its log holds up a cold start
Status: open

**Found by** the tester of the recovery fixes. Nothing is lost. The cluster starts when the reads work, or when that node's `data/` is emptied onto a disk that works.

**Cause.** A node that cannot open its log [votes by what it can read](L-passing-fault-blanks-the-only-copies.md). If bad sectors hide the log's end, only the commit mark bounds what that vote leaves out, so without one it casts none.

**Weighed and not built.** Voting as a disk that is wholly empty. The argument allows it, as one of a minority. But a fault of a few seconds would then cost any number of receipts beside old disks that show nothing, where today it costs a wait.

**Test.** `a_node_whose_whole_log_fails_reads_does_not_hold_up_a_cold_start` is expected to fail.
