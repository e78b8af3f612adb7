# H26: an archive that was put back from a snapshot cannot be used

Status: open

**Found by** the archive tester. The snapshot ended before the logs began. Blocks that it held were unreadable, and no period was stored again.

**Cause.** Every read and every job starts from the newest seal that the cluster's log names. That seal is lost, and cannot be made again, since it has the digests of periods that nobody holds.

**No fix was built.** It needs an order that takes the archive back to its own head, a range of lost periods in the cluster's state, and seals, summaries and an index that span a hole. A backup that ends before the logs needs the same to replace a lost archive.

[The way out](../../docs/history.md#the-only-archive-is-lost) was run on five nodes: alarms ended, and the snapshot could still be restored as a separate cluster.

**Test.** `an_archive_that_has_gone_back_past_the_logs_still_gives_the_blocks_that_it_holds` in `crates/archive/tests/archive/moves.rs` is expected to fail.
