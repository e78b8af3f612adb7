# A bad sector in `data/alarm` ended every start of its node
Status: fixed

**Found by** the core tester, by reading. The test below then showed it on a real node.

**Cause.** The file counted as damaged only if it could be read, and did not decode. A failed read was passed over, and then ended the audit's start.

**A fix that was undone.** A failed read counted as damage, so the node scanned its state and removed the file. The tester of that fix made the read fail once on every node, and so lifted a halt.

**Fix.** It counts as damage again, now that [damage lifts no halt](L-damage-lifts-a-halt.md). The file is renamed and not removed, and each start tries to read it, so a fault that passes loses nothing.
If the scan finds the state at odds with its root, the node keeps its store until the read works or a copy has passed. A halt can leave every store so, and a passing fault would otherwise cost them all.

**Tests.** `a_bad_sector_in_the_alarm_file_does_not_keep_a_node_down` was expected to fail, and passes. `a_halt_comes_back_whole_after_a_fault_that_kept_every_node_from_reading_it` guards against the undone fix.
