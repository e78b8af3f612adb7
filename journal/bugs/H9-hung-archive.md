# H9: a hung archive stopped a node's other reads
Status: fixed

**Found by** the storage tester and the guards tester, both models.

**How it showed.** The archive's volume stopped answering. After a few dozen calls for archived blocks, every read that memory could not answer failed, with `/health` 200 and no alarm.

**Cause.** Such a read blocked a thread of the API's shared pools, with no deadline. The log also kept archived files open, and closed them under locks that its writer needs, and a
donor's description followed links to size the log.

**Fix.** Archived files are opened, read and closed only on up to eight threads of their own (`log/src/catalog/far.rs`). A caller waits 3 s, and while any read is overdue the rest fail at once.
The patrol of links goes the same way, so it raises the alarm with no client asking, and it also reports a move that has made no step for 30 s. A repair of an archived file no longer takes the writer's lock.

**Test.** `a_hung_archive_fails_its_own_reads_at_once_and_no_others`, which fails with the deadline taken out. `hung-archive` and `hung-archive-stops-all-cold-reads` exit 0, and so do their controls.

**Cost.** Each read of the archive starts a thread and opens its file. A volume that takes over 3 s for one read counts as hung.

**A start that copies the log** archives as it goes, and so hung with no alarm, even with nothing to archive. The operator's tester found that. Its first touch of the volume now has the same deadline, and the copy goes on. If the volume hangs only within a move, the copy
waits, since the node's own volume may have no room for the log, and has an alarm after 30 s. `an_emptied_node_copies_the_chain_while_its_archive_hangs` and `a_copy_that_waits_for_its_archive_says_so` failed before.

**A restart in place** hung for as long as the volume was frozen, since `execve` waits for every thread, and the archiver called `mkdir` there each second. The same tester found it. The folder is now made only if it is missing, and `restart` is refused while any touch of the archive is overdue.
A thread that began to wait less than 3 s before, or 30 s in a move, is not yet known, and a restart for damage is not refused. `an_archive_for_which_nothing_is_due_is_not_written` failed before, and so did the test of the emptied node, which now tries a restart.

The tester of that fix froze the new volume during a move, whose writes nothing timed. Those of moves and repairs now count too (`a_move_that_hangs_in_the_new_volume_says_so_and_refuses_a_restart`, which failed before). The refusal also advised a stop by hand, which hangs in the same way, and now says to mend the volume first.
