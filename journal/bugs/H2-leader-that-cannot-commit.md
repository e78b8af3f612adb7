# H2: a leader that is heard but cannot commit never left

Status: fixed

**Found by** the consensus tester. The leader reached four followers, of which one had a full disk. Seven healthy nodes made no block for as long as that lasted.

**Cause.** A leader stayed while a majority answered its heartbeats, whether or not they stored anything.

**Fix.** A follower counts only while it has every entry, or has stored something within 4.5 s. That covers a full or hung disk, and a dead connection for entries.
Resigning whenever the commit stands still was the other option. It would unseat a leader whose quorum needs a follower that is catching up.

**Test.** The simulation's `a_leader_that_is_heard_but_cannot_commit_is_replaced`, which finds no successor without the fix. The script exits 0.

**Cost.** Two comparisons for each follower and heartbeat. With a majority of full disks there is now no leader, in place of one that commits nothing.
