# operator-3: a second backup copied all state again
Status: fixed

Found by the second tester of the operator's tools. Whenever the donor changed, all state written since the genesis was copied again.

**Cause.** Each node has store files of its own, and they are shared only by name.

**Fix.** If the entries that the backup's store lacks are fewer bytes than the parts that it would fetch, the run applies those entries to a linked copy of
its own store, and checks that. If the check fails it takes the donor's state after all. Preferring the last donor would not help once that node leads.

**Test.** `another_donor_does_not_send_the_state_again` in `operator/backups.rs` failed without the fix. `a_wrong_state_does_not_replace_the_backups` now
first takes a part from the backup, since a wrong donor's state is otherwise not even fetched. The script and its control exit 0.

**Cost.** Such a run applies blocks on the operator's machine, and keeps their index whatever `history_blocks` says.
