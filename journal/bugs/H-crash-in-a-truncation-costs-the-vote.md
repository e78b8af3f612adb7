# A crash during a truncation cost a sound disk its vote
Status: fixed

**Found by** the log's own storms: 87 of 1,000 seeds with nothing but kills, power cuts and a full disk. 0.4.0 has it too.

**Cause.** A truncation that reaches into a sealed segment removes the later ones, and then cuts that one. Between the two the log ends in a footer with no draft beside it, which is the sign of a lost segment.
The node then counted as emptied, and a majority of such nodes would have waited for a forced start. Nothing was lost.

**Fix.** A segment that is dropped is renamed to its draft, so a truncation goes back through the states of a seal.

**A second bug behind it.** 4 of 10,000 seeds then ended with a sealed segment that had no footer. A process was killed before it had synced the folder. The next run took the names as it saw them, cut the footer, and lost power, which brought the later segment back.
A start now syncs the folder before it cuts anything.

**Test.** `crashes_and_a_full_disk_lose_nothing_and_leave_the_disk_its_vote`, in `crates/log/tests/storms.rs`.

**Cost.** One more sync of a folder at a start, and a listing of it at each truncation.
