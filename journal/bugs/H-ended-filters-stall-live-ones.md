# Polls of ended filters stalled live ones while a member was down
Status: fixed

**Found by** the tester of [shared filters](../shared-filters.md), before any release. With one of five nodes dead and 1,000 ended filters polled each second, 76 of 112 polls of live filters got -32005.

**Cause.** A keeper that found no copy waited 0.9 s for the dead member each time, and held its places among the questions in flight.

**Fix.** No question waits for members that are known to be silent.

**Test**, seen to fail first: `polls_of_ended_filters_do_not_wait_for_a_member_that_is_known_to_be_away`.

**Cost.** A member that has just returned counts only after its next greeting.
