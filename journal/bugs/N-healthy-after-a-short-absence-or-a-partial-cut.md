# A member passes its health check without its filters after a short absence or a partial cut
Status: open

**Found by** a tester of [the fix for long absences](P-returning-member-is-healthy-without-filters.md). Two followers of five members had a fault, and all five passed `/health` within 0.11 s of its end. The other two followers then crashed, and polls got `filter not found`.

| Fault | Filters that ended |
|---|---|
| A pause of 2.5 s, with 60 filters made meanwhile | 40 of 90, and 60 of 90 before that fix |
| A cut of 9 s from the other followers, but not from the leader | 569 and 597 of 1,500 |
| Either, with 10 s more before the crash | None |
| A pause of 7 s, or a cut from all of 5 to 9 s | None |

**Causes,** by reading.

- A member asks for its copies only after 2 s paused or without a leader (`ABSENCE` and `is_present` in `holders/stock.rs`). The others leave it out for another reason: it did not answer them.
- A new filter leaves out a silent member, which stays in the others' view for 3 s (`MEMORY`). So `spread_to` still has it, and if it asks it hears that nothing is owed. The next pass over all filters gives it the copies.

**A fix would need** both of these. None was tried, since a mistake here fails the health check of most members at once.

- Each spread that leaves out a member, a new filter's too, records the debt in `missed` and `spread_to`, until a pass has made it good.
- The member learns of that debt though it saw no absence, as from a greeting, and before its next health check passes. A starved cluster loses greetings everywhere, so it must still fail only on word that a majority has its copies.

**Tests,** expected to fail: `a_member_that_was_cut_from_all_but_its_leader_is_not_healthy_without_its_copies` and `a_member_that_was_briefly_away_is_not_healthy_without_a_filter_made_meanwhile`. Their assertions hold if the member also loses its leader for 5 s. A stall of the test makes the member ask, so a try that holds after a stall is repeated.
Both show the first cause. The second alone needs an absence of between 2 and 3 s on the real clock, and has no test.

**Cost.** [The manual](../../docs/api.md#filters) asks for 10 s after `/health` between faults.
