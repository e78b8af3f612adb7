# A member that was behind deleted a head with later orders
Status: fixed

**Found by** reading, as a lead of the tester who recorded 0.6.0, a model. A test then showed it.

**How it showed.** A checkpoint is lost, so the next head ends earlier: it lacks that one's tail. A member that has applied neither the loss nor a later order writes a head that reaches further, and deletes the other. A restore then undid a confirmed order, or a forced start passed over a new member, until the next head: up to 20 s.

**Cause.** `pin` compared the end, the checkpoint and the last order as one tuple, so the end decided alone.

**Fix.** A head replaces another only if it also knows that one's last order, by term and index, and all its members and removals. Otherwise both stay, and a reader takes the orders of both. The same comparison now has a head written again when a member is removed, which ends the wait of a forced start for that node.

**Tests.** `a_head_that_reaches_further_by_a_lost_checkpoint_deletes_none_that_knows_more`, and `a_head_learns_of_a_members_removal_with_no_new_period_or_order`, which was expected to fail.

**Cost.** One more head for each removal. After a cluster has gone back, an old head and its checkpoints stay until an order follows.
