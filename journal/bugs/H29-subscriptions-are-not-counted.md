# H29: subscriptions and filters were outside the budget
Status: fixed

**Found by** the stress tester. Two clients' subscriptions took 630 MiB, and the budget showed none.

**Cause.** The matcher had a hash table for each key. Subscriptions, filters and copies of filters were bounded by count alone.

**Fix.** The matcher has one sorted set of 8-byte entries. All three count in the budget by their size, which is estimated from their terms. A node's own take 96 MiB at most, and so do copies.

**Test.** `subscriptions_and_filters_count_in_the_budget_until_they_end`. `subscriptions_and_filters_allocate_no_more_than_they_count_for` compares that estimate with what they allocate.

**Cost.** A client has room for fewer than 16,384 subscriptions if each has over six terms. With both kinds full, which takes two clients, a node refuses large reads.
`two_clients_that_fill_both_rooms_leave_a_third_room_for_a_large_read` is expected to fail.
