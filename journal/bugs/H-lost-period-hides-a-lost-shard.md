# A lost shard was never made again, if the period with which it is scrubbed was lost
Status: fixed

**Found by** seed 10023 of [the seeded story](../seeded-story.md). After a whole scrub and with no alarm, `verify` failed for a missing shard.

**Cause.** The scrub reads each period's share of the shards after its objects. For a period whose loss was accepted it stopped at the objects, though that share serves every period of the summary.

**Fix.** It reads the share all the same.

**Test.** `a_shard_is_repaired_though_the_period_with_which_it_is_scrubbed_is_lost`, which fails without the fix.

**Cost.** None.
