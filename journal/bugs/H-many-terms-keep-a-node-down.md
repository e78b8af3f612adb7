# After many elections, one flipped bit kept a node down for minutes
Status: fixed

**Found by** the core tester. After 10,000 elections, a follower with one flipped bit near its log's end was not back in 150 s, beside eight sound peers. Nothing was lost.

**Cause.** To learn which terms belong to a log, a mend went through every peer's whole list of terms once for each term.

**Fix.** A list gives all that it can at the latest term that it shares, so it is used once. The result is the same.

**Test.** `a_log_of_many_terms_is_repaired_in_good_time`, in `consensus/src/repair.rs`, failed without the fix.

**Cost.** None.
