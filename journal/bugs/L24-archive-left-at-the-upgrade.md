# L24: an archive that was left at the upgrade's own restart raised no alarm
Status: fixed

**Found by** reading [the fix for leaving an archive](L24-leaving-an-archive-loses-what-another-lacks.md). The changelog had only a caveat.

**Cause.** A node notes each shared archive's place when it reaches it, and 0.5.0 noted none. So one that was taken out of `upkeep.archive` at that restart got no `archive-moving`, and could be deleted with the only sound copy of an object.

**Fix.** A node with no note takes from the cluster's state, and from its log after that, the ids of the archives that it reached. One that is in none of its places counts as left. The alarm lasts until history is safe without it, and a present one has been read through.

**Test.** `an_archive_that_is_left_at_the_upgrades_own_restart_keeps_an_alarm_while_it_is_needed`, which fails on the earlier program. It also failed on a first fix that read only the saved state, which was too old on two nodes.

**Limit.** The state has no archive's place, so the node cannot read from that one. The alarm says to name it again, and so does [a forced start](L24-forced-start-passes-an-unset-archive.md).
