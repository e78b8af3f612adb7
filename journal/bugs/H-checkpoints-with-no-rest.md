# Checkpoints could follow each other with no rest
Status: fixed

**Found by** the checker of [an earlier fix](H-filled-archive-has-no-checkpoint-that-counts.md), which caused it, by reading.

**Cause.** A checkpoint is due at once while an archive has caught up and has none that counts. But one got no tail if that would pass 8 GiB, on the ground that periods would reach it. While indexing fails on every node none comes, so no checkpoint counted, and each made the next due.

**Fix.** The bound holds only while a period is waiting for the archive. Otherwise the checkpoint gets its whole tail, and counts. A rest between tries would have left the archive unusable for as long.

**Test.** `one_has_a_tail_of_any_length_unless_periods_are_waiting_to_reach_it`, with a small bound. It failed without the fix.

**Cost.** While indexing fails, a checkpoint's tail can be as large as the log.
