# X9: a slow call held up payments when only its checker's rehearsal fell
Status: fixed

**Found by** the core tester. Calls of half a second read a flag that other traffic changed. Payments stood still for a quarter of the time.

**Cause.** The leader and the checker each rehearsed on their own values.

**Fix.** After its rehearsal the leader sends a second cue, with what it read. A checker that read the same answers at once, and any other rehearses again on those values. The report's digest of reads would have needed a new message.

**Test.** `a_checker_ends_with_a_rehearsal_on_the_values_that_the_leader_read` fails with the fix taken out.

**Cost.** A round trip for each slow call. A checker of 0.5.0 always rehearses twice.
