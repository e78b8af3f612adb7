# A forced start drops a halt for a later block in silence
Status: open

**Found by** the tester of the latest fixes, a model. With `audit_share` under 1, block 140 was wrong, and `clear-halt --check-root` halted at 151. The members that knew were lost before the halt had moved back. The start kept the blocks up to 150, and every node served the wrong balance with no alarm.

**Cause.** A head's halt is taken only if the start keeps the block that it names. That block is only an upper bound for the first wrong one.

**Considered.** A halt at the last kept block would stop a sound chain whenever the start gives up the fault. A fix must check the state root before the nodes serve, or at least have `resume` name the halt, which no reply to it carries yet.

**Test.** `a_forced_start_that_ends_before_an_archives_halt_tells_of_it`, which is expected to fail. It shows the silence, on a chain with no wrong block.
