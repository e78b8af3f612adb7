# X13: certificates worked after their end
Status: fixed

**Found by** the access tester, in 0.5.0. The last three rows were leads, or known from reading. The tests are in `crates/cli/tests/keys/`, and each failed without its fix.

| Case | Cause | Fix | Test |
|---|---|---|---|
| After `renew-keys ID --out`, a replica's old key still copied the chain | A node notes its own new certificate, and a replica may order nothing | It mails the certificate to the leader, which checks the signature and that the log lists that replica, and notes it | `a_replicas_old_key_ends_once_it_runs_with_a_written_one` |
| With no leader, `revoke` told no node of an operator who was newer than the folder | It looked for the name only in the folder | It asks the nodes for their trust. With no leader it revokes even a name that none knows | `with_no_leader_an_operator_who_is_newer_than_the_folder_is_revoked` |
| After a `revoke` that reached no node, `keys` listed a working operator as revoked | `revoke` saved to the folder first, and `keys` merged that in | The folder keeps only what the log has. `keys` says `revoked` only if the log and every node that answers agree | `keys_does_not_list_a_revocation_that_reached_no_node` |
| After a crash, a minority gave a backup to an expired operator. So did a node with no data | They went by the store's last save | With no agreed time, the node's own clock decides. Only its status needs the log's last block to agree | `an_expired_operator_stays_refused_by_a_minority_that_has_crashed_or_has_no_data` |
| A copy of `operator/` from after a refused `replace-authority` had the next authority's key | Any later run adopted `next-authority.key` | A key that the cluster does not trust is made anew | `a_new_authority_has_no_key_that_a_refused_run_left_behind` |
| Two `add-operator` at once left both certificates good | Certificates are ordered by their second | The leader takes each second once, and the other command takes the next | `of_certificates_that_are_issued_to_one_name_at_once_only_one_works` |
| A `revoke` from a fast clock lengthened that name's next certificate | It dated the revocation by that clock | It takes the median of the nodes' clocks and its own | `a_revocation_by_a_fast_clock_does_not_lengthen_the_next_certificate` |
| A first `renew-keys --out` wrote no `trust`, so the manual's `cp` failed | An empty trust is not saved | It always is, there | `a_first_renewal_writes_both_files_that_are_to_be_copied` |

**Rejected.** Letting `--out` order the new date at once would lock out a running node before its restart. Putting a certificate's hash in the trust would change the cluster's state.
The log's last block alone, which the tester proposed, misses a certificate that expires after it.

**A wrong step.** `revoke` first took the whole roster that the nodes' reports gave. A member that had not yet heard of a removal then made `revoke --node` refuse that node.

**Cost.** A node with no majority and a clock that is past an operator's expiry refuses that operator, and says to set the clock or use the authority's key.
A replica's key ends only once the leader, and the nodes between them, run this release.

**Limit.** A run of `replace-authority` that finishes an earlier one must keep that one's key, since nodes depend on it. It says so.
