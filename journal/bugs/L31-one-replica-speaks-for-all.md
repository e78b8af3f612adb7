# One replica's answer let lost members start a second chain
Status: fixed, but for the cases at the end

**Found by** the reader of the known issues, and by the tester of L31's fix. Both are models. A site came back with all the lost members and one replica. That replica had missed the promotion too, and its answer started a second chain. So did the answer of a replica with a new, empty folder.

**Cause.** Any answer ended the doubt about all the replicas.

**Fix.** A cold start waits for `forewarn resume` while most replicas are silent, or four are, which is enough for a cluster. One that has a member's certificate, and has lost both its log and its record, counts as silent: the log that it shows may be a copy of the asker's.

**A fix that was wrong.** At first every blank replica counted as silent. A fault run then emptied both replicas in a blackout, and stayed down, against a promise. A replica's certificate shows that this one was not promoted, which is all that a stale replica shows. Another model checked the changed test.

**Tests.** `lost_members_wait_though_a_replica_that_was_lost_with_them_answers`, `a_replica_that_has_lost_all_that_it_knew_holds_up_a_start_only_…`, and `canvass::tests`.

**Replaced test.** `a_second_chain_that_has_removed_the_promoted_replicas_does_not_dismiss_them` relied on that start. It now makes it by a mistaken `resume`. Another model checked it.

**Cost.** After a power cut, a cluster that cannot reach that many replicas needs `forewarn resume`.

## What remains

| Case | Why |
|---|---|
| Under four replicas took part in a promotion, beside new nodes, and at least as many return with the lost | The lost see a power cut with a few replicas down. Only waiting for every replica tells those apart, and one dead replica of 256 would then keep a cluster down |
| An operator resumes the lost, and removes the promoted replicas there | A removed node's keys must not be able to dismiss the members. Believing them once let the second chain end the first |
| An operator resumes the lost, after `replace-authority` in the first chain | The lost cannot verify any node of the first chain. A sign that anybody can give may delay a start, but must not end a running cluster |

The last two need the operator's false word that no replica was promoted.

The race in the set-up of the tests of second chains was the tests' own: the members elected others as they were killed, and only the replica that was not promoted heard of it. That replica now stops first. Another model checked it.
