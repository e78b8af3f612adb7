# `verify` of a stopped, restored cluster failed once its ancestor had merged summaries
Status: fixed

**Found by** [the seeded story](../seeded-story.md). It said that a shard for period 0 was missing, though nothing was damaged.

**Cause.** The ancestor merges the inherited summaries with its later periods, and deletes them. `verify` counted only those that end within the inherited periods.

**Fix.** Where those leave a hole, an ancestor's whole summary that spans it counts too. Damage to that one is not this history's.

**Test.** `a_stopped_heir_passes_verify_though_its_ancestor_has_merged_the_summaries_that_it_inherited`, which fails without the fix. It also shows that `verify` still fails with no shard at all.

**Cost.** Such a `verify` reads the ancestor's larger summary. The cluster still makes its own again when it starts.
