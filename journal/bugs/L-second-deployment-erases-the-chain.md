# L: a deployment that was run twice erased the chain
Status: fixed

**Found by** a lead of the tester of the recovery fixes, and then shown on five real nodes. The manual's `rsync` was run again for every host. All 100 receipts were lost for good, after `init` and after `restore`.
If the first segment had been sealed, the cluster served on as if nothing had happened, and never came back from its next stop.

**Cause.** A first folder shipped its log's first segment, its term and its store's manifest under the names that the running node uses. So the copy replaced the same file on every node, and left none to mend it from.
The [packing list](L14-restore-over-old-folders.md) could only notice that afterwards. After `restore` it also replaced node 0's `lock`.

**Fix.** All that a node will change is shipped in folders named `packed`, one in each of `data/`, `data/log/` and `data/store/`, so that unpacking never crosses a volume. A start with no data renames the files into place. One whose data has run with the same keys deletes them. Any other refuses, as before, but
the older node's log is now unharmed. The list is gone. The keys say whose a folder is, so a node that began with only its keys knows its first folder too. `verify` and `replay` read a folder that is still packed.

The genesis stays in its place: it never changes, so `rsync` skips it, and `--genesis-from` finds it.

**Tests.** `first_folders_that_are_copied_again_over_every_node_change_nothing`, in `operator/restores.rs`, failed before the fix. It replaces `a_folder_that_is_copied_again_does_not_end_its_node`, which copied over one node.
`config/tests/packing.rs` has an interrupted unpacking, and other nodes' folders.

**Cost.** A second copy of a restored folder takes the room of its log and state until the next start. A first start syncs a few more folders.

**The tester of this fix** found that the manual's `rsync`, as root, also gave a running node's folders back to the operator's user, which stopped payments until the manual's `chown`. The command now has `--no-owner --no-group`, as does that script's control.
It also replaced a `data/` that was a symbolic link, which stopped the cluster until the link was put back. No node can prevent that. With `-K` the link stays, though some versions of `rsync` then fail.

A check of a first folder left a `lock` there, which a copy put over the node's. The folder itself is now locked too. And `unpacked` now lies in `data/`, so a reinstalled host that kept that volume is not refused.
`a_folder_stays_locked_when_a_copy_replaces_its_lock` and `a_new_host_with_the_old_ones_data_knows_its_first_folder` each fail with that fix taken out.

[Other tools](H-copy-in-place-stops-the-cluster.md) were tried later.

**Not covered.** A folder that 0.3.0 or earlier made still has the old names, and `rsync --delete` removes whatever it is told to. No node can prevent either.
