# A second forced start revived removed clients
Status: fixed

**Found by** the core tester, trying to break the fixes of X11. After one forced start the members lost their disks, and the start was forced from the archive. Every other time, and always after two earlier ones, no order from after the archive's last block was put back. A removed key read, and a closed cluster was open. `resume` exited 0.

**Cause.** The forced term was a random leap past the voters' disks, which had only the archive's entries. The head's orders had a later term, from the earlier forced start. Orders are dated by term, so they looked newer than the start, and not given up.

**Later harm.** Each node kept its `owed-orders`. Once a later forced start passed that term, the note was put in force over all newer orders.

**Fix.** [The term leaps past all that is known](../forced-terms.md), which includes the head's orders. A node that follows a leader of a lower term than its note's, and has no order to force a start, drops the note and logs an error. That ends the notes that 0.5.0 has left.

**Not done.** Such a note is not put in force at the upgrade. Newer orders may have come since, and a 0.5.0 leader would refuse it, so upgraded nodes would serve nobody.

**Tests.** `a_start_from_the_archives_keeps_orders_that_came_after_earlier_forced_starts` and `a_note_of_orders_that_the_chain_has_gone_on_without_undoes_no_newer_ones`, in `crates/cli/tests/rejoin/leaps.rs`, and `crates/consensus/src/leap/tests.rs`.

**Cost.** A 0.5.0 candidate beside upgraded voters may need a few more elections.
