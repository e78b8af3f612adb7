# A test's wrong store was replaced before anything read it

**Seen.** `a_wrong_value_that_only_the_genesis_could_contradict_is_repaired` got the right balance where it wanted an error first.

**Cause.** A plain stop does not save the store. If the last save is over two segments back, the next start copies a peer's store, which is quicker than applying the log. So the planted value was gone.
With 15, 25, 40 or 60 large payments added before the stop, three of four runs failed that way.

**Fix.** The test first runs `forewarn restart`, which saves the store. All four then passed. Its assertions are unchanged.
