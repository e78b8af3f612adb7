# Two newcomers with wrong clocks could both be added

**Seen.** On a busy machine, `of_two_newcomers_with_wrong_clocks_that_come_at_once_only_one_is_added` added both. Only four of eight clocks then agreed.

**Cause.** Each was counted against the same six members. Consensus allows one change at a time, which nearly always sent the second back to be counted again.
But if the first had committed before the second asked, nothing did. A sleep of a second between the count and the change showed it in the same test.

**Fix.** As a removal does, a weak newcomer takes the turn for orders after its count, and goes on only if the members are still those that were counted.
A sound newcomer takes no turn, since its wait to catch up may be long, and adding it never leaves a majority short.
