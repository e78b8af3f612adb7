# A forced start gives up what a replica cannot read for now
Status: fixed

**Found by** the recovery tester, a model. Reads of a replica's last log file failed for a while. `resume` exited 0, and lost 20 of 20 receipts.

**Cause.** Only members were asked about unread sectors, and a replica was judged by its last sound entry.

**Fix.** A report gives what a damaged log once reached. `Census::check` heeds both, for replicas too.

**Test.** `what_a_replica_cannot_read_for_now_is_not_given_up`, which follows each refusal's advice until the receipt is kept.

**Cost.** Such a replica must be waited for, or named.
