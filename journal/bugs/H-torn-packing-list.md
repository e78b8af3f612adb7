# A power cut or a full disk, after a folder was copied again, kept its node from starting
Status: fixed

**Found by** the tester of the recovery fixes, on ext4. The node said that it had been copied over an older node's, or that it had no room for `unpacked`, and the cold cluster waited for it. Nothing was lost.

**Cause.** `rsync` does not sync, so `data/packing-list` came back empty, and passed for another folder's list. And a start wrote `unpacked` again though it had not changed.

**Fix.** [There is no list](L-second-deployment-erases-the-chain.md). A file's name says whose the packed files are, and a node that has data only deletes them.

**Tests.** `a_copy_that_a_power_cut_has_emptied_does_not_keep_a_node_down` replaces the test that was expected to fail, and `a_folder_that_is_copied_again_needs_no_room_to_start` is new. Both are in `config/tests/packing.rs`.
