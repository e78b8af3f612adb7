# H10: wrong sums failed reads for good

**Found by** the review of known issues, by reading. The test reproduced it.

**Cause.** On a node that had dropped its genesis, the log cannot decide between the sums and the store for an unwritten key. The node scanned its store, found it right, and only logged that. No alarm showed it, and those reads failed until an operator deleted `data/sums`.

**Fix.** A scan that finds the store right, after such a dispute, has the sums made again.

**Test**, seen to fail first: `wrong_sums_of_a_sound_store_are_made_again`.

**Cost.** One more scan, during which peers confirm that node's reads.
