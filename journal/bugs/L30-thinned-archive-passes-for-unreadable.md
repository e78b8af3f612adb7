# A node that was away made `resume` refuse a thinned archive
Status: fixed

**Found by** the tester of upgrades, a model. A standby's log ended in a period that had since lost its write sets. `resume` called the archive unreadable, and its advice, `--lost-archive`, gave up 4,512 of 4,870 archived payments.

**Cause.** A node compares its last block with the archive's, to tell two histories apart. It read that block only in its full form, and any failure counted against the whole archive.

**Fix.** It compares the thin forms. A block that the archive has lost, or has given up, shows nothing either way, as one that the log cannot read already did.

**Test.** `a_forced_start_keeps_an_archive_that_has_thinned_the_end_of_a_members_log`. **Cost:** none.
