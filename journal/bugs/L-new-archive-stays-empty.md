# L: a new archive folder never got the old one's files
Status: fixed

**Found by** the operator's tester. The manual said that a node copies them. After `upkeep.archive` was changed and the nodes restarted, every old file was still only in the old folder, and `status` was clean. Deleting that folder lost those blocks on all nodes. 0.3.0 does the same.

**Cause.** A link was followed to the new folder only once it led nowhere.

**Fix.** A thread writes each file that lies elsewhere anew in the archive, from its sound records, and moves the link. Until all are there the node has an alarm that names the old folder. The old files stay, since another cluster may link to them.

**Test.** `a_new_archive_gets_the_files_of_the_old_one`, in `rejoin/moves.rs`, failed before.

**What that missed.** A later tester of the operator's tools lost 596 receipts on every node. The alarm rose only with the first copy: a second after the start, and never if the new volume hung. So `status` was clean, and the old folder was deleted.
A start now reads its links before it serves, which touches no archive, and raises the alarm there. Only a round that has seen every link ends it. The first touch of the configured folder has a deadline of 3 s, on threads apart from those that read the old one. So a node with nothing archived yet reports a hung volume too.
`a_move_has_its_alarm_from_the_first_and_while_the_new_volume_hangs_or_is_away` failed before.

The tester of that fix unset the archive, saw no alarm, and deleted the folder: up to 597 receipts were gone. A node with no archive set now has the alarm for as long as it has a link. `a_node_with_no_archive_set_says_which_folder_it_still_needs` failed before.

**Cost.** One look at every link in a start, for up to a second. With more links than that, the alarm is up until the rest have been seen. A start during a move waits up to 3 s for a new volume that hangs. A move writes the whole archive at `copy_rate`, even files that the operator has already copied.
