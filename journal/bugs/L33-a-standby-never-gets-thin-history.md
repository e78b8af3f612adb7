# L33: after `drop-write-sets`, a standby never got old blocks
Status: fixed

**Found by** the recovery tester and the archive tester. After a promotion, 335 of the first 400 receipts were gone. A node whose archive was unset kept its alarm for good.

**Cause.** Such a node copies the members' volumes into its log, which needs whole entries with no gap.

**Fix.** It copies those periods, as they are, into an annex beside its log. That is an archive which only this node knows of. The usual visits fill and scrub it, and fill the node's volume from it after a promotion.

| Rejected by reasoning | Why |
|---|---|
| Refuse replicas beside dropped write sets | A cluster that has dropped some could never have a standby |
| Put thin blocks into the log | Periods' bounds follow from the blocks' lengths, so that node would cut them elsewhere |
| Use the replica's own volume | It need not be mounted before a promotion, and a node with no archive has none |

**Test.** `a_replica_keeps_the_blocks_that_have_lost_their_write_sets`. Its set-up first paid faster than the volumes stored, so that nothing was thinned. Another model checked the added wait.

My first fix failed that test. A copy into the log also reads the end of the period before, so the annex needs one period more.

**Cost.** 0.5.0 ignores the annex, and lacks those blocks again.

**Peers** at first did not read an annex, so with no archive left a new node kept `history-incomplete`. A node that lacks history now asks each member for its annex's note, and reads that annex like a volume. `a_new_node_copies_thin_history_from_its_peers_annexes` shows it.
