# Tests that were replaced when serving without sums went

A model that did not write them checked these before they landed.

`witness_share = 0` now turns confirming off, so it no longer stands for a node without sums. These tests delete `data/sums` instead. A node with a wrong store then has sums that confirm nothing, and that is the only way left to serve without a second record.

| Test | Now |
|---|---|
| Those of `wrong_store.rs`, `calls.rs` and `trimmed_state.rs` that set that share | The sums are deleted. Every assertion that a wrong value is not given, and that the store is repaired, stays. Counts of peers' confirmations are gone with the metric |
| `a_node_without_usable_sums_asks_a_peer_…` | `…_reads_a_sound_key_by_its_genesis`, which also checks the value |
| `a_node_without_sums_asks_its_log_if_…` | With its peers down, a sound key of the genesis must now give its right value, where it had to fail. The wrong one must still fail |
| `sums_that_were_built_from_a_sound_store_need_no_peer` | Kills the peers, in place of reading the metric |
| `a_wrong_genesis_does_not_condemn_sound_stores_for_ever` | The store also has an unrelated wrong value, since only a node whose sums confirm nothing asks its genesis. After the one repair it must answer and verify, as before |
| `without_sums_members_and_replicas_believe_a_majority_…` | `members_and_replicas_that_lost_their_sums_…`. Sound stores must answer at the first try, and with no majority. The wrong values must fail as before |
| `one_wrong_peer_fails_no_read_…_and_is_repaired` | **Easier in one respect:** the wrong peer is repaired after a read of its own, since nobody asks it any more. The sound node must answer at the first try |
| `wrong_sums_of_a_sound_store_are_made_again` | No longer waits for the sums to be ready again, since they never go |
| `a_node_closes_the_genesis_state_that_it_drops` | Its node has such sums, so that a read opens the genesis. The rest is the same. It also stands for the outside script `dropped-genesis-keeps-its-room`, which sets that share, and so no longer opens the genesis |
| `a_scan_that_gets_no_thread_waits_for_one` | Deletes the sums and not the data, since a rejoin makes no such scan |
| The scanner's two, one an expected failure | `crates/ledger/tests/confirm.rs`, with the same halts and the same wrong value. Both pass |
| The checker's two expected failures | Both pass. The first also runs with the genesis dropped. The second's checker has sums and no genesis |
| `two_followers_whose_logs_cannot_decide_…` | Its nodes have sums |
| `a_source_without_sums_vouches_…` | Gone with the asking |
| `condemned_sums_…`, and `saved_sums_that_are_ahead_…` | They wanted no sums until a restart. Now the sums must come back with none, and every bucket must be exact |
