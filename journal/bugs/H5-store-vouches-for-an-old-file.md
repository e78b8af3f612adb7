# A store vouches for the dead end of an old file, and its node waits
Status: open

**Found by** the simulation, in 1 of 6,100 seeds of `bases_on_bad_volumes_break_no_promise`. Old files were put over a node's newer ones. Its log then ended with entry 72 of term 1, which never committed, and its remains reached entry 93 of term 3. Every peer had the true entries, but the node waited, and held up the cold start.

**Cause,** by reading. `Claim::route` takes the log's entries up to the store's index as committed. A store knows only its index until it opens, so it vouches for the old file too, and no route may replace entry 72.

**No fix was tried.** Ignoring the store there is one line. But that rule is what keeps a repair from replacing committed entries beside the logs of another history, and the safe form needs the store's own entry, which the survey does not have.

**The way on** is to move that node's `data/` aside, which loses nothing.

**Test.** `a_start_replaces_the_entries_of_an_old_file_that_end_before_its_store` is expected to fail.
