# L: a backup took blocks that the cluster had given up
Status: fixed

A lead of the operator's tester, from reading the code. A test then showed it.

**How it showed.** A cluster had gone back, and one node that was cut off still held the later blocks of the old history. `backup --node` appended those, and only then compared the leader's hash.
The run failed, and so did every later one, since the cluster now lacked the backup's last block. Had the cluster made no block since, the run would have passed.

**Fix.** The donor must show the leader's newest block before anything is written. One that follows no leader is taken only if it ends at that very block, and gives nothing that it has not applied.

**Test.** `a_node_of_a_history_that_was_given_up_adds_nothing_to_a_backup`, in `operator/backups.rs`, failed before the fix.

**Cost.** A few more requests to the donor.

## Lesser leads of that tester, also fixed

| Fault | Fix | Test, which failed before |
|---|---|---|
| A run failed if its one donor could not read | It goes on with the next | `a_donor_that_cannot_read_gives_way_to_another` |
| With its only sealed segment lost, a backup could never be brought up to date | The segment is fetched again | `the_loss_of_the_only_sealed_segment_is_mended` |
| `verify` passed a damaged commit mark | It fails, and the next run writes the mark | The last case of `a_check_fails_on_a_lost_or_damaged_file_beside_the_chain_and_the_next_run_mends_it` |
