# H: the slowest member was named heir, or won the election in the heir's place
Status: fixed

**Found by** `the_heir_is_not_a_slow_machine_and_leads_after_a_crash`, once under heavy load. On one busy core it failed in two ways, in 2 of 11 runs. Nothing was lost.

| Cause | Fix |
|---|---|
| Members that start together are ready up to half a second apart, and the first was named, though it measured 2.7 times slower. It lasted 0.2 to 0.3 s, in 3 of 20 starts | In its first 20 s, a leader with no heir also compares those that are not ready yet |
| The heir's lead was one turn of 15 ms. The next by id won, which was the slow one. By reasoning, a busy machine notices a crash later than that | After a link's reset, the others hold their pre-votes on time, but ask for no votes for 200 ms while the heir could win |

A longer first turn was rejected: under load the heir's log is often not the longest, and each such failover would wait it out. The heir's own answer now shows that at once.

**Cost**, in the simulation, as the worst of 50 seeds: 41 ms if the heir is killed too, 40 if its log is behind, and **218 if it has just fallen silent**. That is still less than a silent leader takes.
After a silent leader the heir has only its turn, since a lost site takes both.

**Tests.** On the same core, that test then passed 40 times of 40. The first two of these fail without their fixes: `a_slow_member_that_is_ready_first_is_not_the_heir`, `an_heir_that_notices_the_crash_late_still_succeeds` and `an_heir_that_cannot_win_is_waited_for_only_if_it_is_silent_and_not_for_long`.
