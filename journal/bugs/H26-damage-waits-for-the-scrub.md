# H26: work that met damage waited for the scrub

Status: fixed

**Found by** [the seeded story](../seeded-story.md), in 7 of its first 400 seeds: a cluster that was left alone never ended its alarms.

**How it showed.**

| One object is damaged | Until the scrub or a review came by |
|---|---|
| One copy of a seal, in the archive from which a new one is filled | The new one stopped at that period, so history had one copy |
| The last copy of any other object there | The same, and `accept-loss` was refused, since no damage was known |
| One that is to be thinned | Thinning stopped |
| The newest period's blocks, or a checkpoint's tail | No head could be written, so no later order reached the archive |

Each had the alarm `archive-failing`. A pass of the scrub takes months at full size.

**Cause.** Only reads and roll calls had a period looked at. A job or a head that failed for damage was only tried again.

**Fix.** A job that adds or thins, and fails for damage, raises a doubt in every place that holds its period. A head that fails three times running for damage has the newest period read, or the checkpoints reviewed. That is done once, since a review reads both checkpoints, and holds up the next.

**Tests.** The four of `crates/archive/tests/archive/doubts.rs`, each seen to fail first.

**Cost.** None on a payment's path.

**On the way,** a test of an emptied archive failed, since all its nodes' looks fell just after its wait. A roll call had seen by then that the place was replaced, and said nothing. It now has the place looked at at once. The test is unchanged.

**A later seed** found that an unreadable shard, left over under the name of one to be made, stopped the summaries for good. It is now written again: `a_summary_is_made_though_an_unreadable_shard_was_left_under_its_name`.
