# H26: an archive that was put back from a snapshot could not be used

Status: fixed, for up to 1,024 lost periods

**Found by** the archive tester. The snapshot ended before the logs began. Blocks that it held were unreadable, and no period was stored again. A backup that ended before the logs could not replace a lost archive either.

**Cause.** Every read and every job starts from the newest seal that the cluster's log names. That seal is lost, and cannot be made again, since it has the digests of periods that nobody holds.

**Fix.**
- While the newest seal is in none of its archives, a node looks for the last one that is. It takes it only if its own index shows that the period ends with that block. Reads start from there, and the alarm names the periods in between.
- `accept-loss --period` then gives one order for them all, at version 6. The archives go back to that seal, and get an empty one for each lost period. Those name objects that nobody has, so all other code treats them as lost periods. The chain goes on from them.
- `accept-loss` refuses any other period meanwhile, and `--through`, which would give up what is left.

| Rejected by reasoning | Why |
|---|---|
| Go back by itself | The true archive may only be unmounted, and the new seals differ from its own |
| Believe the snapshot's head | It may be of a history that a forced start gave up, and a backup's periods come with none |
| Seals that skip the lost periods | Every walk assumes that each period has one |

**Not covered.** A longer gap, or one older than the span of hashes. The manual's older way out remains for those, and `an_archive_that_has_gone_back_by_over_a_thousand_periods_goes_on` is expected to fail. If the true archive turns up after the order, it can only be restored as a separate cluster.

**Tests.** `an_archive_that_has_gone_back_past_the_logs_still_gives_the_blocks_that_it_holds`, which was expected to fail, and two in `crates/cli/tests/old_history/`.

**Cost.** While an archive has an alarm, each node reads one more seal every 3 s.

Another model checked the test that replaced the expected failure.
