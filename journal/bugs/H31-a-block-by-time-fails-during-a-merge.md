# H31: `forewarn_getBlockByTime` failed once with a sound archive
Status: fixed

**Found by** the tester of reads, once in about 12,800 calls.

**Likely cause.** The summary that it asked had just been merged away, and `archived_around` had no second try.

**Fix.** It now asks any other summary that has the period, as other searches do. That costs nothing.

**Test**, written later and seen to fail without the second try: `a_search_by_time_goes_on_if_its_summary_has_just_been_merged_away`. That the tester met this cause is inferred.
