# A closed cluster's folder, deployed again, did not count as an empty disk
Status: fixed, before any release had it

**Found** by reading, while making a new cluster begin at its program's newest version.

**Cause.** A disk that is still as `init` made it counts as emptied once the cluster has run. The test for that was "the log ends with the founding". But `init` now closes a cluster with an order after the founding.
So such a folder passed for a sound old disk, and a majority of them could have started without receipted blocks. Every test of that rule used an open cluster.

**A wrong guess.** The first fix changed only `is_unused`. Three other places compared with the founding to learn whether the cluster had run, so a new cluster then took all its disks for lost ones.

**Fix.** All four ask whether the log has an entry of a later term than the founding's.

**Test.** `unused_disks_with_an_order_do_not_pass_for_sound_once_they_have_copied_a_log`. Without the fix, the three unused disks elect a leader.
