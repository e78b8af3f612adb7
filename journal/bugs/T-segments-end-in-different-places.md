# Tests took every node's segments to end in the same places
Status: fixed

**Found by** reading the tests, and shown with syncs that now and then take up to 300 ms. `a_segment_gives_its_sound_records_although_its_footer_has_a_bad_sector` then failed in two runs of four, because its bug did not show.

**Cause.** A segment ends only between writes, and a follower that lags stores several entries with one. A peer then had the entry that one node lacked in a file with no bad sector.
Other tests of `rejoin/` count a follower's segments, or pick one by its place, as soon as a majority has the last payment.

**Fix.** That test cuts every log again, entry by entry, and checks that the files match. `Cluster::start` waits for all five nodes after every fifth of its 150 payments.
