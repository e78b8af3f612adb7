# A stale sealed segment with equal counts was trusted, or ended the node
Status: fixed

**Found by** a reader of [the fix for L8](L8-repair-keeps-foreign-records.md), a model, and then shown on real nodes.

**How it showed.** The newest sealed segment was replaced by an old copy with as many entries and blocks, whose last block had never committed. While the last segment held no block, the node applied the dead one. It then led, and its next block ended the four sound nodes.
If it held one, the node ended at every start, and each time first offered its peers the dead entries as the past of the later term.

**Cause.** The log's terms come from that segment's footer, and only the counts tied it to the next. The ledger's check of the next block's parent came late, needed a block, and had no remedy.

**Fix.** Each record's header gives the term before it ([L4](L4-forced-start-drops-a-term.md)). If the last segment's first record names another term than the footer, both segments become remains, and are mended like any others.
So they do if that record is damaged and a later term follows.

The parent is now checked before the log is served. Where an earlier release wrote the record and the term changes, a wrong parent sets both aside too. Where the terms fit, one file is another cluster's, and nothing says which:
the node waits with an alarm, and serves nothing.

**What no fix can reach.** A last segment that an earlier release began with a new term, and that holds no block yet, says nothing of the one before. Distrusting all such seams could stop an upgrade for good, since every node may have the same one.

**Tests.** The three in `crates/cli/tests/recovery/seams.rs` failed before. `a_stale_sealed_segment_with_equal_counts_is_no_part_of_the_log` also loses the first record.

**Cost.** A start reads the beginning of the last segment once more. Damage to that segment's first record, at a change of term, rebuilds two segments in place of one.
