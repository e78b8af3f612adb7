# L27: thinning took two empty listings for no history

Status: fixed

**Found by** [the seeded story](../seeded-story.md), in one seed of 200.

**How it showed.** The storage listed a restored cluster's `heads/` as empty twice running. Its ancestor then deleted write sets that it had inherited, in silence. The same would strip a history that was given up.

**Cause.** Only an empty `backup/heads` counted as unknown.

**Fix.** Thinning deletes nothing while its own folder shows no head, or another cluster's has a marker and shows none. That also covers a restored cluster between its first look and its first head.

**Tests.** `thinning_deletes_nothing_while_a_folder_shows_no_head`, seen to fail first. `thinning_loses_no_block_at_any_moment_…` ran nodes that never write a head, which real ones always do. Its nodes now write them. The archives' fixer, a model, found it as strict.

**Cost.** To free the room that a forgotten cluster held, its file `archive` must be deleted too. The alarm names it.

**Left.** A restored cluster that has not started has no folder, so nothing can spare its write sets.
