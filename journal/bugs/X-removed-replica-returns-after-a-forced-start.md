# A removed replica's keys copy the chain again after a forced start
Status: open

**Found by** the recovery tester, a model, by reading. The test below then showed it on 0.5.0.

**Cause.** What shuts a removed replica out is an entry of the log. A forced start from an archive gives that up, and puts back only the list of replicas.

**A fix that was undone.** `remove-node` also revoked a replica's keys, since the trust is among what is put back. But a second chain that removed the promoted replicas then refused their keys, and that kept the true cluster down: `a_second_chain_that_has_removed_the_promoted_replicas_does_not_dismiss_them`.

**Test.** `a_replica_that_was_removed_after_the_last_archived_block_gets_no_copy`, which is expected to fail.
