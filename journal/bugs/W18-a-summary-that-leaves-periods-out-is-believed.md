# W18: a summary that left periods out was believed
Status: fixed

**Found by** the archive tester, the backup tester, and the tester who followed others' leads.

**How it showed.** After `drop-write-sets` and a move of the archives, 130 of 200 balances at blocks that were kept were wrong. A restored cluster gave wrong old state, and called paid payments `superseded`. A drill's copy spoilt the live cluster's answers.

**Cause.** A shard leaves out lost periods and thin periods' keys, by its maker's marks. Its name and its checksums' seed do not depend on those. So pages of two versions passed for one table, and a reader with older marks took absence for proof.

**Fix.** No format changes, since old shards need a safe reader anyway.

| Rule | Where |
|---|---|
| An answer comes from the leaves of one request, which must begin at their fence and end past the range | `index/src/table/excerpt.rs` |
| A period with no time in shard 0 is asked by its piece. Makers take a lost period out of shard 0 before any other | `index/src/shards/omissions.rs`, `archive/src/summaries.rs` |
| Where the leaves show no key for the first period, or for a run, a piece is asked for a key that the shard must have. The scrub and merges do the same with the whole shard | The same |
| A cluster writes no shard into an ancestor's folder if its own marks would leave anything out | `archive/src/summaries.rs` |

| Rejected by reasoning | Why |
|---|---|
| Read the header again after the leaves | With two archives the versions can alternate, and it costs a request |
| Read the whole shard when a leaf does not show the first period | After a few thousand periods that is most reads, at 4 MB each |
| Ask the piece of every period that shows no key | With few accounts, most shards of a long summary have no key at all. Sound reads would fail for good |
| Never repair an inherited shard | One flipped bit would cost a restored cluster all its summaries, for days |

**Tests.** The four of `index/src/tests/archived/omissions.rs`, each seen to fail first, and `a_restored_cluster_that_has_dropped_write_sets_writes_no_shard_for_its_ancestor`.

**Cost.** Up to five more requests for a key in each summary, and one for each inherited summary, whose pages are no longer cached. While shard 0 is damaged, a search that finds nothing may fail for any tag. None of it is on a new payment's path.

**Two cases escaped the reader,** by reasoning, in shards that 0.5.0 wrote under marks that their reader lacks:
- A hole that 0.5.0 merged into the middle of a summary of over 256 periods, if it is under about 1% of the summary.
- A lost period that 0.5.0 left out of a later shard, and not out of shard 0.

No check is cheap enough: in a year's summary one period in twenty is absent from a shard by chance. So such summaries are not kept. A restore inherits none from a head that 0.5.0 wrote, or if a period whose loss was accepted has been put back. `finalize-upgrade` gives up all those of a cluster that 0.5.0 restored with old blocks left in place. Until then that cluster believes what they find, but not their silence, wherever one of these cases could hide: in any shard but 0, and for a key in a summary of over 256 periods. Up to 64 pieces stand in, and a wider search gets an error that names `finalize-upgrade`. So a payment that was made is still found by its nonce. That was first rejected, since none can be made again before the finalizing. But the other choice was a wrong answer.

`a_period_that_the_earlier_release_left_out_of_later_shards_alone_misleads_nobody` gave wrong answers without this. The test that was expected to fail asked that the cluster's state drop those summaries, which it cannot do beside 0.5.0's nodes. It now asks that the state names their periods. The archives' fixer, a model, checked that.

Their tests are in `crates/cluster/tests/heirs.rs`. `going_back/spoilt.rs` restores places that 0.5.0 has spoilt. Those are too small to have either case.

**Their cost.** Searches that span over 64 old periods give errors until the summaries are made again: weeks for a year at full load, on paper. Sound clusters pay that too, since nothing tells them apart.
