# A cold start ignores a replica or an archive that is ahead
Status: fixed

**Found by** the recovery tester, a model. All members went back to snapshots, and started without 20 receipts that a running replica served.

**Cause.** They asked the replica, and dropped its answer, so that no replica could delay a start.

**Fix.** A cold start waits while a replica has seen a later entry commit. `resume --promote ID`, which no longer needs `--lost`, keeps its blocks.

The same was the one fix left for [snapshots that no member can notice](../../docs/consensus.md#data-loss-that-cannot-be-detected): a start now reads its archives' heads too. With no replica and no later archived entry, the proof that nothing can tell still holds, and so does its expected failure.

**Tests.** `old_disks_wait_for_a_replica_that_is_ahead_…` and `members_that_were_all_put_back_wait_for_an_archive_that_is_ahead`.

**Cost.** A replica's stolen keys can hold up a cold start until it is named. A silent archive delays a cold start by 5 s. Every cold start but the first takes 0.6 s longer, so that a replica which the disks never knew has time to call.
