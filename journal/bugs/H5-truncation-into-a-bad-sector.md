# A truncation into a bad sector stops a node's writes
Status: fixed

**Found by** the simulation, which then restarted such a node for free.

**Cause.** The writer gets past a bad sector at the log's end by writing the whole page again from memory. After a truncation it must read that page first. If that failed, no entry and no footer could be added, and only a start repairs the open segment.

**Fix.** The log says when a write has failed in that way, and the node restarts by itself. The simulation now restarts a node only on that sign. Its seed 5556 then showed the same within a start, which now begins again.

**Tests.** `a_log_that_is_cut_back_into_a_bad_sector_asks_to_be_opened_again` and `a_start_that_cuts_its_log_back_into_a_bad_sector_begins_again`. **Cost:** none.
