# A power cut soon after a folder was copied again keeps its node from starting
Status: open

**Found by** the tester of the recovery fixes, on ext4. The node said that it had been copied over an older node's, and the cold cluster waited for it. Nothing is lost.

**Cause.** `rsync` does not sync, so `data/packing-list` came back empty, and passed for another folder's list.

**To try.** Take a list with no first line for the node's own, if `unpacked` exists. But another cluster's list can be torn in the same way. No fix has been tried.

**Test.** `a_packing_list_that_a_power_cut_has_emptied_does_not_keep_a_node_down` is expected to fail.
