# A crash in the audit's first seconds hid a wrong block, which then had no cure
Status: fixed

**Found by** the core tester. A leader with one wrong balance made a block, and all nodes were killed within 10 s of the cluster's first start. The block was never audited. From then on backups failed their check,
no emptied node could rejoin, and `clear-halt` said that commits were not halted.

**Causes.** `data/audited` was first saved after 10 s, and with no such file the audit begins at the head. And only a halt could lead to a corrected root, though the manual allows misses, as with `audit_share` under 1.

**Fix.** The file is saved with the first turn. That is not on the applier's thread, so a crash within the time of one write can still skip the very first blocks.
`clear-halt --check-root` scans the members, and halts commits if a majority's states contradict the root. It is a step of its own, since the scans are long, and since the operator must choose between the wrong block and a restore.

**A regression, mended.** After a crash the ledger opens before the head that the file names, so the file is not yet believed, and that first save overwrote it. The tester of this fix lost a turn that way, with a second crash and one empty disk.
No save now replaces a file that is still to be proved. `a_first_turn_after_a_crash_does_not_replace_an_earlier_beginning` failed before.

**Tests.** `where_the_audit_began_is_saved_with_its_first_turn` and `a_wrong_root_that_no_audit_has_caught_is_corrected_in_place` fail without these.
