# A removed replica's keys copy the chain again after a forced start
Status: fixed

**Found by** the recovery tester, a model, by reading. The test below then showed it on 0.5.0.

**Cause.** What shuts a removed replica out is an entry of the log. A forced start from an archive gives that up, and puts back only the list of replicas.

**A fix that was undone.** `remove-node` also revoked a replica's keys, since the trust is among what is put back. But a second chain that removed the promoted replicas then refused their keys, and that kept the true cluster down: `a_second_chain_that_has_removed_the_promoted_replicas_does_not_dismiss_them`.

**Fix.** The decrees list every id that the log has removed. From version 6 the state takes that list, and the leader bars each id again, unless a member or a replica has it. So a removed node is refused just as it was before.

**Test.** `a_replica_that_was_removed_after_the_last_archived_block_gets_no_copy`. It expected the words of the first fix, and was replaced. Another model checked that change.

**Cost.** One entry of the log for each such node. Until then, about 0.1 s after the start, members that never learnt of the removal still do not know.
