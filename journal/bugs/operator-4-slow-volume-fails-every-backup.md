# operator-4: a backup failed after each part that took 30 s to check
Status: fixed

Found by the second tester of the operator's tools, with reads slowed to stand for a part of 6 to 12 GB. The run ended with "Broken pipe".

**Cause.** The asker said nothing while it checked a part, and the donor hangs up after 30 s. So did a rejoin, and while it moved segments to its archive.

**Fix.** `Donor::while_busy` sends keepalives during both.

**Test.** `a_part_may_take_longer_to_check_than_its_donor_waits` in `operator/backups.rs` has `strace` hold one read for 32 s, and failed without the fix.
The script and its control exit 0.

**Cost.** A thread for each part, and for each megabyte of log that is copied. An asker whose disk hangs keeps its donor's checkpoint for as long.
