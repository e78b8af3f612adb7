# A store vouches for the dead end of an old file, and its node waits
Status: fixed

**Found by** the simulation, in 1 of 6,100 seeds of `bases_on_bad_volumes_break_no_promise`. Old files were put over a node's newer ones. Its log then ended with entry 72 of term 1, which never committed, and its remains reached entry 93 of term 3. Every peer had the true entries, but the node waited, and held up the cold start.

**Cause.** `Claim::route` takes the log's entries up to the store's index as committed. A store knows only its index until it opens, so it vouched for the old file too, and no route could replace entry 72.

**Fix.** Where no route gets any further, and peers have been asked, `Claim::way_back` rebuilds the log that this same disk shows it had later. That needs every entry on the way, and must keep the commit mark's and the base's. The store is then checked against the log, as in every start.

**Rejected:** ignoring the store in `route`. A better log of another history could then replace committed entries.

**Tests.** `a_start_replaces_the_entries_of_an_old_file_that_end_before_its_store` runs that seed, and failed before. `an_old_file_gives_way_to_the_log_as_it_was_…` holds the bounds. It was not tried on real processes.

**Cost.** None.
