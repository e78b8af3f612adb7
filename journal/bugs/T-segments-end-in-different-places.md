# Tests took every node's segments to end in the same places
Status: fixed

**Found by** reading the tests, and shown with syncs that now and then take up to 300 ms. `a_segment_gives_its_sound_records_although_its_footer_has_a_bad_sector` then failed in two runs of four, because its bug did not show.

**Cause.** A segment ends only between writes, and a follower that lags stores several entries with one. A peer then had the entry that one node lacked in a file with no bad sector.
Other tests of `rejoin/` count a follower's segments, or pick one by its place, as soon as a majority has the last payment.

**Fix.** That test cuts every log again, entry by entry, and checks that the files match. `Cluster::start` waits for all five nodes after every fifth of its 150 payments.

**Likewise,** `a_fault_that_passes_does_not_cost_the_only_copies_of_blocks` failed if a segment began among its last three payments, which depends on how many idle seconds have made an empty block.
The new file's name then shows that its node has the best log, so the node stops waiting, and keeps the file among its remains, as `last_copies.rs` tests. The test's last segment now takes 1 MiB.

**And** `release_held` used up its 5,000 payments in three tests, when one follower's syncs took 150 ms. It now waits for every running node after each ten, and pauses for 20 ms.
