# H31: an annex had no summaries

Status: fixed

**Found by** the third tester of archives, a model.

**How it showed.** A cluster dropped the write sets of 70 periods, and left its archive for none. Searches from block 0 then failed on every node for good, with no alarm.

**Cause.** Thin periods go to each node's annex. Only the cluster's log led to summaries, and it knows nothing of an annex. Without them a search asks 64 pieces, and fails.

**Fix.** A node with no archive does the same jobs for its annex, reads each batch back, and keeps their state in the file `made` there. The annex's scrub repairs them. `archive-moving` ends only once they are made.

**Rejected.** Asking every piece of an annex: a year has 315,000, and a call has 7 s.

**Test.** `an_annex_of_more_periods_than_a_search_asks_is_searched_once_the_archive_may_go`. It was not run without the fix, but the tester's script takes the same steps.

**Cost.** Leaving an archive takes as much longer as its summaries take to make. A new node with an annex gives errors for wide searches meanwhile.
