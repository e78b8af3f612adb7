# No election ended while it needed the vote of a slow disk
Status: fixed

**Found by** the core tester. Four of nine disks took 700 ms for a sync, and the leader was killed. The other eight held 77 elections in 98 s, and chose nobody. One such disk also stopped a first start. Nothing was lost.

**Cause.** A vote counts once its term is stored, which takes two syncs. An election lasted at most 1.2 to 1.8 s, and longer only if the candidate's own disk was slow. So each slow vote came for a term that quick nodes had already left.

**Fix.** Timeouts now double four times, to 4.8 s, which covers every disk that does not count as hung. A term that waits to be written gives way to the next, so a slow disk does not fall further behind with each election.

**What that missed.** The tester of this fix added an old leader with a better log and a hung disk. It refused each candidate, and a refusal cut the election short, in case the vote was split. That now holds only for the first four.
`an_election_outlasts_slow_disks_though_a_node_that_cannot_stand_refuses_it` failed before.

A voter could instead promise its vote before storing it, and so extend the election. That is quicker, but every other voter's timer would need the news too.

**Tests.** The simulation's `an_election_outlasts_the_slow_disks_whose_votes_it_needs` and `a_first_start_outlasts_one_slow_disk` find no leader without the fix. The first now takes 5 to 15 s, with syncs of 0.7 to 1.4 s.

**Cost.** After five elections that brought no leader, the next may be up to 7 s away, in place of 1.8 s.
