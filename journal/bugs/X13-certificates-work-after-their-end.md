# X13: certificates work after their end

**Open.** No fix has been tried. The access tester found all five cases in 0.5.0.

Each has an expected-to-fail test in `crates/cli/tests/known_bugs/certificates.rs`.

| Case | Cause | Test |
|---|---|---|
| After `renew-keys ID --out`, a replica's old key still copies the chain | `write_keys` leaves it to the node to note its new certificate, and a replica may order nothing | `a_replicas_old_key_ends_once_it_runs_with_a_written_one` |
| With no leader, `revoke` tells no node of an operator who is newer than the folder in use | It looks for the name only in the folder's own trust | `with_no_leader_an_operator_who_is_newer_than_the_folder_is_revoked` |
| After a `revoke` that reached no node, `keys` lists a working operator as revoked | `revoke` saves to the folder first, and `keys` merges that with the log's trust | `keys_does_not_list_a_revocation_that_reached_no_node` |
| After a crash, nodes with no majority give a backup to an expired operator | `time_passed` goes by the store's last save, which may be hours behind the log | `an_expired_operator_stays_refused_by_a_minority_that_has_crashed` |
| A copy of `operator/` that was taken after a refused `replace-authority` has the next authority's key | The refused run leaves `next-authority.key`, and `choose_next` adopts it in any later run | `a_new_authority_has_no_key_that_a_refused_run_left_behind` |
