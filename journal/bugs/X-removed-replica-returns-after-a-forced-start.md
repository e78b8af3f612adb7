# A removed replica's keys copy the chain again after a forced start
Status: fixed

**Found by** the recovery tester, a model, by reading. The test below then showed it on 0.5.0.

**Cause.** What shuts a removed replica out is an entry of the log. A forced start from an archive gives that up, and puts back only the list of replicas.

**Fix.** `remove-node` also revokes a replica's keys. The trust is among what is put back.

**Test.** `a_replica_that_was_removed_after_the_last_archived_block_gets_no_copy`.

**Cost.** Each removed replica takes one of the trust's 2,048 places, as any node with renewed keys already does.
