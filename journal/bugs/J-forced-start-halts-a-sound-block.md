# A forced start halted the new chain for a sound block
Status: fixed

**Found by** the tester of the latest fixes, a model. A start gave up the wrong block, and in about one run of two every node then halted for the new block of that number.

**Cause.** The [fix for a forgotten halt](L-forced-start-forgets-an-archived-halt.md) asked only whether the log reached the number that a head notes. The order's last repeat can arrive after the new leader has made that block. A second forced start that met the old head did the same every time.

**Fix.** A node takes no halt if its log has a forced start that came after the halt and ended before that block. The head's last order shows which starts came before it. Before version 6 it does not, so only the latest start counts, and only once there is a leader.

**Tests.** `a_halt_for_a_block_that_was_given_up_spares_the_new_block_of_that_number`, which failed before, and `only_a_start_after_the_halt_can_have_given_up_its_block`.

**A survivor whose log ended with an uncommitted block of that number** still took the halt (reasoned). A head now also names the wrong block's entry, by term and index, and only a log that has that entry is halted. `a_log_that_ends_with_another_block_of_that_number_takes_no_halt` tests the decision, and no cluster test sets up such a log.

**Cost.** A head of 0.6.0 has only the number, as has one whose writer had dropped that block. The halt is then taken as before, and `clear-halt` lifts it.
