# A bad sector in `data/alarm` ends every start of its node
Status: open

**Found by** the core tester, by reading. The test below then showed it on a real node. The error names the file, and emptying that node's `data/` ends it.

**Cause.** The file counts as damaged only if it can be read, and does not decode. A failed read is passed over, and then ends the audit's start.

**A fix that was undone.** A failed read counted as damage, so the node scanned its state and removed the file. The tester of that fix made the read fail once on every node, and so [lifted a halt](L-damage-lifts-a-halt.md). That is worse than one node that is down.

**Test.** `a_bad_sector_in_the_alarm_file_does_not_keep_a_node_down` is expected to fail.
