# L: a new archive folder never got the old one's files
Status: fixed

**Found by** the operator's tester. The manual said that a node copies them. After `upkeep.archive` was changed and the nodes restarted, every old file was still only in the old folder, and `status` was clean. Deleting that folder lost those blocks on all nodes. 0.3.0 does the same.

**Cause.** A link was followed to the new folder only once it led nowhere.

**Fix.** A thread writes each file that lies elsewhere anew in the archive, from its sound records, and moves the link. Until all are there the node has an alarm that names the old folder. The old files stay, since another cluster may link to them.

**Test.** `a_new_archive_gets_the_files_of_the_old_one`, in `rejoin/archive.rs`, failed before.

**Cost.** One look at every link after a start. A move writes the whole archive at `copy_rate`, even files that the operator has already copied.
