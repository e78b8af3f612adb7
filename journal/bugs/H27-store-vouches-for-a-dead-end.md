# A forced start never ends, since a store vouches for a dead end
Status: fixed

**Found by** the reviewer of the tests, a model, in seed 5705 of `bases_on_bad_volumes_break_no_promise`. Nodes had lost their logs, kept their stores, and copied a deposed leader's long uncommitted end. They then refused the archive that matched their stores.

**Cause.** The store's index was taken as proof that the log's entries up to there had committed.

**Fix.** Against an archive, only the commit mark is believed.

**Test.** `a_forced_start_takes_the_archives_entries_over_a_dead_end_that_reaches_past_the_store` runs that seed. It was not tried on real processes.

**Cost.** None.
