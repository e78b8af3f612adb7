# H31: a call that read 100 archived slots timed out
Status: fixed

**Found by** the tester of clients' reads, as a lead. With a bucket that answered in 30 ms, a payroll's trace and a Multicall of old balances failed on their first try.

**Cause.** Each slot is a search of the archive, and one transaction made them in turn.

**Fix.** A job that needs the archive is first tried with the newest values in place of the archived ones. The keys that it missed are read side by side, for up to eight rounds. The real run gets only exact values.

**Test.** `a_call_reads_many_archived_slots_at_once_and_gets_no_guess`.

**Cost.** Up to 0.5 s of CPU, and half of the job's time if the guesses mislead. A list whose old entries differ from today's is still read in turn, past those rounds.
