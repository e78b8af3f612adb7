# L24: replacing the members during a change of archive ended its alarm
Status: fixed

**Found by** the archive tester, with no fault. Each member got a successor by `add-node` and went by `remove-node`, while a new archive was a third full. No node had `archive-moving`, the old archive was deleted, and 607 of 1,260 receipts were lost.

**Cause.** Only a node that had itself used the old place knew of it.

**Fix.** `add-node` gives a new member a running one's note of the archives that are being left, so it goes on with the copy. With the alarm alone, the tester's script lost nothing, but its move never ended.
A node with no note of its own counts as left any shared archive that has more periods than all those in use. It keeps `archive-moving` once it is a member, and says to name that archive again.

The tester also saw the alarm end while a new volume had no checkpoint. It now waits for one.

**Test.** `a_member_that_joins_during_a_move_needs_the_former_archive_too`, which fails on the earlier program.
