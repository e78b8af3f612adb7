# L30: after `accept-loss`, a snapshot's old head hid the archive from a cold start
Status: fixed

**Found by** following a lead of the tester of upgrades and archives. An archive was put back from a snapshot, and the periods after it were given up. Later every node went back to a snapshot. The cold start went on, and lost 100 of 100 archived receipts. `restore` listed two histories.

**Cause.** The snapshot's head had a tail that reached into a lost period, so it could never be compared with its successors, and stayed. Readers took it for a rival. A forced start then refuses the archive, and a cold start counts it as silent.
The tester's script passed whenever that head had no tail.

**Fix.** A head continues another if it has all that one's periods, and the rest lies in a period whose loss was accepted. The old head is still not deleted, since its tail may be the only copy of some blocks.

**Test.** `a_snapshots_head_whose_tail_lies_in_a_lost_period_is_no_other_history`, which failed without the fix.

**Not reproduced.** Two other leads said that an old head once stayed after the nodes alone went back, and that a second return to the same snapshot skipped a check. In five runs of two returns each, with and without later orders, every cold start waited, no archived block was lost, and one history was left.
