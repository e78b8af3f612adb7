# Links from 0.4.0 stay on a node with no archive
Status: open

**Cause.** Linked files are only converted into an archive. With no `upkeep.archive`, nothing copies them onto the node's own disk, so `archive-moving` stays. The links are still read.

**Test.** `a_node_with_links_and_no_archive_copies_them_onto_its_own_disk` is expected to fail. It runs 0.4.0's sample, and no link goes in 20 s.
