# The advice for a hole in the last segment gave up the sound blocks before it
Status: fixed

**Found by** the core tester, a model. The only holder of 900 payments had one bit flipped in its log's last segment, before its saved store. The forced start failed, and said to move that node's data aside. That lost the 500 payments before the hole too.

**Cause.** The start cuts such a log at the hole, and the store is then past every log. Only the store is in the way, but the advice named the whole folder, whose log was the best one left.

**Fix.** The advice names `data/store`. That for an entry of which too little is left has no such way, and now says all that it gives up.

**Test.** `the_advice_for_a_hole_in_the_last_segment_keeps_the_blocks_before_it`, in `crates/cli/tests/rejoin/holes.rs`.

**Cost.** None. The blocks from the hole on are still given up, and stay in `data/log/given-up-N/`. Only a hole in a sealed segment is passed, and the manual now says so. To pass one in the last segment was not tried.
