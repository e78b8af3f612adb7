# H31: a final status turned into a lasting error
Status: fixed

**Found by** the record tester. An authorisation used the nonce of a payment with a deadline. Once `history_blocks` had passed that block, the status was error -32000.

**Cause.** Only the state at the deadline tells `superseded` from `expired` there, and it was read as a client reads.

**Fix.** It is read past `history_blocks`, which deletes nothing. Where write sets are dropped the answer is `expired`, which is true in either case. So `superseded` with no transaction can then become `expired`. An index of authorisations would avoid that, and would change every period's digests.

**Test**, seen to fail first: `a_final_status_outlasts_the_history_window`. Dropped write sets have no test.

**Cost.** Such a status may read the archive.
