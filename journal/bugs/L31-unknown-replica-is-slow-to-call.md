# A start passes a replica that it does not know, and that is slow to call
Status: fixed for a replica that runs and is in reach. Open for one that is not

**Found by** the tester of L31's fix, a model. Members went back to snapshots from before a replica was added. A cold start listens for 1 s, and a forced one for 2 s.

**Cause.** The replica made itself known only by its search for a source. That calls one node at a time, and waits 0.5 s for each dead machine and 2 s for each paused one. A disaster has several of those.

**Fix.** A replica with no source also calls every member that it knows twice a second, each on a thread of its own, from the start of its process.

**Test.** `old_disks_wait_for_an_unknown_replica_whose_other_members_are_silent`. It then failed once: the replica's own source had been paused, and a session ends only after 2 s of silence. A wait was added to the test, and the model that checked it objected. The replica now calls after 0.6 s of silence, and the wait is gone. Without the fix the test fails only now and then, since the search is shuffled.

**Cost.** Two more handshakes a second on each member, for each replica that has no source.

**An archive's head lists the replicas,** and `resume` used that only to put them back afterwards. So a forced start exited 0, and gave up what a silent replica held, though the head named it. The command now asks those too, and they can be named.
`a_forced_start_waits_for_a_silent_replica_that_only_an_archive_knows` failed before. It was found by checking the proof below. An archive that was away when a replica was removed may have the operator name that one.

**No fix is possible** for such a replica that is paused, down or cut off, if no archive knows of it. No disk, folder or packet then differs from those of a cluster that never had it, and that cluster must start. Its test was [deleted](../replaced-tests-of-0.7.0/losses.md), since no program could pass it.
