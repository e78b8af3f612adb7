# L14: a restore that was copied over the old folders was undone
Status: fixed

Found by the operator's tester. After `restore --to-block` and the manual's `rsync` to the same hosts, the nodes served all 100 dropped payments, or
waited for ever and advised `resume --lost`.

**Cause.** The copy leaves whatever it does not replace: later segments, a commit mark, a halt, `keys/removed`. The node took them for its own. A
folder from `init` or `add-node` had the same fault.

[Packed folders](L-second-deployment-erases-the-chain.md) have since replaced the list, with the same refusal.

**Fix.** `init`, `restore`, `add-node` and `replace-node` give each folder a `packing-list` of its `data/` and `data/log/`. A node's first start fails if it finds more, names
the files, and says to move the folder aside and copy again. Otherwise it deletes the list. Stamping `data/` with its cluster would not have covered
the folders of earlier versions, which are the likeliest to be lying there. The node does not set leftovers aside by itself: the copy has already
overwritten a part of what may be the last data of the old cluster, and the operator should learn that before doing it to every host.

**Test.** `a_restored_folder_that_is_copied_over_an_old_one_is_refused` in `operator/restores.rs` failed on 0.3.0,
and its twin for a newcomer without the fix. The script exits 0, with
`election` and `control` too.

**Cost.** One more file until the first start.

**A regression, found by the backups tester.** The operator's copy keeps its list. Pushing settings with `rsync --exclude data` brought it back, `restart`'s trial passed,
and the node then took its own data for leftovers. The list now lies in `data/`, and the trial checks it. A newcomer's folder has no data to exclude, so a node keeps
its list as `unpacked`, and passes over that same list. At first it did so only if the list named no files, and the tester of those fixes found that a second `rsync` then ended a running node
for good: it restarted for its replaced log, and refused its own folder. Such a node now mends itself, as an old disk does.
`a_folder_that_is_copied_again_does_not_end_its_node`, which [a wider test](L-second-deployment-erases-the-chain.md) has replaced, failed without the fix, and `a_newcomer_takes_its_own_data_for_no_leftovers` without its rule.
The script and its control exit 0, as do those of that tester's find that newcomers had no list at first.

**Keys that come first.** A later tester pushed a restore's keys and settings, started the nodes, and then copied the rest. That start noted the new keys beside the old data, and ran the old chain. The next took the restore for a second copy, and deleted it.
The note now has the cluster's stamp too, and a start refuses data that has run in another cluster. Data that was copied by hand from another member is still adopted. `another_clusters_keys_do_not_adopt_the_data_before_their_own_has_come` failed without that.
That at first refused a node whose certificates had been saved again with other line ends, as the last tester found. The stamps now leave whitespace out, and `certificates_that_are_saved_with_other_line_ends_are_the_same_keys` failed before.
Data that 0.4.0 has never started has no note, and so cannot show it.
