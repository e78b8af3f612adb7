# A forced mend replaced committed entries with a rival's
Status: fixed

**Found by** a reader of [the fix for L8](L8-stale-segment-is-spliced.md), a model, and then shown on real nodes. No release has it.

**How it showed.** One survivor held six receipted blocks, the fifth damaged, and its commit mark named the last. Another had a dead entry of a later term in the place of the second.
`resume --lost` exited 0 with only the first block, and no copy of the rest was kept.

**Cause.** Before giving up, the node rebuilt what it could under a lesser claim, which had no commit mark. A claim that cannot be met moves to any better log that has its mark, so it took the rival.
That met the true claim too, and the remains were deleted.

**Fix.** The rebuild only adds to the log (`Route::towards`). Giving up also used to take the commit mark away whole. The mark now goes back to the last entry that it still vouches for, so the forced start waits,
and says that those entries are committed. One reading of the operator's order now serves both steps, since an order that came between them skipped the rebuild.

**Test.** `committed_blocks_before_the_damage_do_not_give_way_to_a_rival`, in `crates/cli/tests/recovery/forced.rs`, failed before.

**Cost.** None.
