# A forced start revives a retired program

**Open.**

- **Found by** the design reviewer, by reading.
- **Cause:** Only operators' orders date the decrees. So a program that nodes retired after the archive's last block is not put back, unless such an order followed. It was not tried on real processes.
- **A fix to try:** Let a retirement date the decrees, or keep the note until the state has its programs.
- **Test:** `a_nodes_retirement_of_programs_dates_the_decrees`, which is expected to fail.
