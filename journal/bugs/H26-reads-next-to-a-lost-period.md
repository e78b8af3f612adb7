# H26: a restore or a forced start read a lost period that it did not need
Status: fixed

**Found by** running a tester's leads, and then a restore from the first checkpoint 512 blocks after a gap. `verify` passed that archive, and both `restore` and a forced start failed on the lost period.

**Causes, and fixes.**

| Cause | Fix |
|---|---|
| To give the entries after a period's last block, a reader first read that block | It begins with the next period |
| A forced start looked for an entry by bisecting over blocks, and could probe a lost or thin period | It finds the period by the seals |
| A new index goes on from the piece of the period in which its log begins, so it was never made | It passes over lost periods |
| An index keeps 16 pieces, and failed for as long as one of those was lost | It keeps only those after it |

**Tests.** `the_entries_after_a_period_are_found_and_read_without_it` and `a_new_node_whose_log_begins_where_a_lost_period_ends_gets_an_index`. Both failed without the fixes.

**Cost.** A read of entries begins with two more walks of the seals.
