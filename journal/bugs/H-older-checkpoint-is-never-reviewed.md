# A quiet chain's older checkpoint was never read, if reviews were over a day apart
Status: fixed

**Found by** [the seeded story](../seeded-story.md).

**Cause.** Each day's new checkpoint counts as a reading, and puts the review off. On a quiet chain the older one stays all the while. At the default `upkeep.scrub_rate` that takes a state of over 600 GB (on paper).

**Fix.** If the wait for a review is a day or more, one also falls due at each multiple of that wait in Unix time. A checkpoint that is confirmed across such a time puts off only that one.

A date for each checkpoint would be exact, but changes the cluster's state, which nodes of 0.5.0 must agree on.

**Test.** `the_older_one_of_a_quiet_chain_is_read_though_new_ones_come_more_often_than_reviews`, which fails without the fix.

**Cost.** Large checkpoints are now read at the scrub's rate, as small ones were.
