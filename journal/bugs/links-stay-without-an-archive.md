# Links from 0.4.0 stayed on a node with no archive
Status: fixed

**Found by** the review of known issues.

**Cause.** Linked files were only converted into an archive. With no `upkeep.archive`, nothing copied them onto the node's own disk, so `archive-moving` stayed. The links were still read.

**Fix.** The thread that repairs the log writes each anew, oldest first, at `upkeep.copy_rate`. It keeps the same room free as any copy of old blocks.

**Test.** `a_node_with_links_and_no_archive_copies_them_onto_its_own_disk`, which was expected to fail once no link had gone in 20 s. It now waits for all to go, with their alarm, and verifies the nodes without the volume.
