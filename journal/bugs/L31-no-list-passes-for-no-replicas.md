# Lost members that hear of no replica start a second chain
Status: fixed

**Found by** the design reviewer, and shown by the recovery tester. Both are models. With their `replicas` files damaged, lost members asked nobody, and gave up to 97 receipts. The known issues had the same outcome for replicas that were all out of reach.

**Cause.** Damage was taken for an empty list, and silence for a no.

**Fix.** A member with an unsound list borrows the others'. If none is sound, or no replica answers, a cold start waits for `forewarn resume`.

**Weighed.** Waiting for *every* replica would also cover a stale one that returns with the lost members. But any of 256 could then keep a cluster down after a power cut. [A later fix](L31-one-replica-speaks-for-all.md) waits for enough of them.

**Test.** `a_cold_start_needs_one_sound_list_and_one_replica_or_else_the_operators_word`.

**Replaced test.** `a_second_chain_ends_once_it_reaches_a_promoted_replica` asserted that the second chain starts by itself. It now asserts the wait, and starts that chain by a mistaken `resume`. Another model checked it.

**Cost.** A cluster whose replicas are all down needs `forewarn resume` after a power cut.
