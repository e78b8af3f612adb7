# An emptied node that started on a full or read-only volume was later refused its own data
Status: fixed

**Found by** the tester of the core's fixes. The node recovered and served. A second copy of its first folder then made its next start fail, as if the data were another node's. Nothing was lost.

**Cause.** A start notes its keys in `data/unpacked`, so that [a second copy](L-second-deployment-erases-the-chain.md) is known for one. It tried once, and dropped a failure.
Letting a start [wait for a read-only volume](H8-failed-sync-ends-node.md) widened that, since such a start used to end, and the next made the note.

**Fix.** It keeps trying, beside the start. It writes the keys that it started with: reading them again would stamp an old chain with those of a restore that was copied in meanwhile.

**Test.** `a_node_that_was_emptied_on_a_read_only_volume_still_outlasts_a_second_copy`, which failed without the fix.

**Cost.** None.
