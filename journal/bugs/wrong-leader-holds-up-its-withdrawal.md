# A leader with a wrong store holds up the withdrawal of its own block
Status: fixed

**Found by** reasoning about [the fix for withdrawals](two-wrong-followers-withdraw-a-right-block.md), whose cost it is, and then shown by a unit test.

**Cause.** A checker without sums asks its peers about a key that no block in its log has written, and the leader is one of them. A majority outvotes a peer only for a store that has matched the state root.
So a sound checker declines until it has scanned its store, and payments wait. No wrong block passes.

**Not tried.** Leaving the maker out of that poll. It may be the one sound node that contradicts followers which are wrong alike.

**Test.** `a_sound_checker_that_only_the_leader_contradicts_votes_without_a_scan` is expected to fail. Its peers' answers are scripted.

**What was left** ended when [sums became compulsory](../compulsory-sums.md).
