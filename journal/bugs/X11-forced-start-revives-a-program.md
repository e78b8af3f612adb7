# A forced start revives a retired program

- **Found by** the design reviewer, by reading. It was not tried on real processes.
- **Cause:** Only operators' orders date the decrees. So a program that nodes retired after the archive's last block was not put back, unless such an order followed.
- **Fix:** The latest decrees have the programs of all heads. A node keeps its note, and its clients waiting, until the state has them.
- **Rejected:** To let a retirement date the decrees. A node that reported one just after a forced start would then have dropped every note.
- **Test:** `programs_that_nodes_retired_after_the_last_decree_are_retired_again`.
- **Replaced test:** The expected failure asserted that rejected way. Another model checked the change.
- **Cost:** None.
