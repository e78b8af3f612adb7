# A test took a copy that catches up for one that replaces a file
Status: fixed

**Found by** runs in which a quarter of the nodes' pauses were made up to 1.2 s longer, so that their polls fell out of step. `a_fault_of_every_nodes_files_that_passes_costs_none_of_them` failed in two of ten.

**Cause.** The test was wrong. It asserts that no node copies, but the first three to find the fault gone can elect a leader. A later one's store is then more than two of the test's 4 KiB segments behind,
so it asks a follower for the newest entries. Nothing was given up.

**Fix.** The last start has segments of 64 MiB, so only a loss can cause a copy. The assertion is the same.
