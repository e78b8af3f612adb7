# A wide search fails while its summary is being made
Status: open

**Found by** the review of known issues. It has three triggers: a restore with `--as-archive`, a damaged shard in the only archive, and a return of every node to a snapshot while the archive is away.

**Cause.** With no summary, a search asks each period's piece, and gives an error after 64. The answer is never wrong, and the error ends once the summary is made.

**Not tried.** Without that bound, one search of a year would make 300,000 requests to the archive. Summaries in backups would end the first trigger.

**Test.** `a_search_of_over_64_old_periods_is_answered_while_their_summary_is_made_again` is expected to fail.
