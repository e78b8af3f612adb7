# L8: log repair kept records that never committed
Status: fixed

**Found by** the storage tester, a model.

**How it showed.** One sealed segment went back to a copy that ended with an uncommitted block. The node "repaired" it, served that block and its receipt, and
passed it on to an emptied node. With another tail it repaired the file five times a second for ever.

**Cause.** A record was believed for its checksum, index and block number. Only fetched ones were compared with the log's terms, and no block with the chain.

**Fix.** Two checks, both inside `LogReader`, so that clients, followers, donors and backups all get them.

- Every record and footer that is read, checked or kept must have the term that the log has at its index.
- Another cluster can have the same terms. So the ledger gives the log a *judge*: a run's blocks must follow each other, and the store must have posted the last one's hash (see L2). Reads of sealed
  segments, the scrub and repairs use it, and a block that is read for a client is looked up directly. Following parent hashes forwards, as the report proposed, is not enough: a stranger's block 1 follows the same genesis.

A repair also opens the footer that it wrote, and fails, with an alarm, if that is unsound.

The newest sealed segment is where the terms come from, so a stale copy of it with exactly as many entries and blocks as the true one has no wrong term. That has [its own checks](stale-segment-with-equal-counts.md).

**Tests.** `records_that_never_committed_are_neither_served_nor_kept`, `a_segment_that_was_sealed_over_a_dead_term_is_not_served` and
`another_clusters_segment_is_not_served_or_sent_and_is_repaired_only_from_this_chain` fail without the fix. `stale-segment-is-served` exits 0, also `alone`, `spread` and its control.

**Cost.** Reading an old block takes one look-up in the store more. A run of sealed entries, about a megabyte, takes one decoding and one look-up more. A read of the open segment, which is on a lagging
follower's path, compares each entry's term under a read lock. No format changed.
