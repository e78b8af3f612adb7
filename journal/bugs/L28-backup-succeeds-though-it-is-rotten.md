# L28: a backup succeeded, though it could not be restored

Status: fixed, as far as a run has time to read

**Found by** the tester of leads, from a known issue. One old bit flipped, and later runs said nothing.

**Cause.** A run read 64 MiB and as much as it added, so a quiet cluster's pass could take years. A lost object was noticed no sooner. Damage that the cluster could not mend was logged as copied again.

**Fix.**
- A run reads old objects for at least 10 s, so a backup of some gigabytes is read whole. It also reads the share that has fallen due by the clock: everything in 30 days. It lists 32 periods, and each that it fetches.
- Each part of the scrub ends after two minutes, or 2 s with `--follow`, so new blocks and the scrub's progress are kept. What it owes is carried over. A single command makes further runs for up to four hours.
- A run fails, after the new blocks are kept, while the scrub has been behind for a week, or a period has damage that the cluster cannot mend. A following backup goes on, says so every 15 s, and does not tell the cluster, so its age raises the alert.

| Earlier fix | Why it fell short |
|---|---|
| The head had only the last gap | It hid every earlier loss, and never ended. The tester of fixes found that |
| A run said that it had left objects unread | The tester's script passed by those words, and the bit stayed |
| Damage failed only the run that found it | With `--follow` that was one line. A scrub that failed was followed by a run without one, which told the cluster |
| The due share had no limit | The first run after a month's pause read all before it kept a block |

**Not covered.** A run cannot know of a bit that it has not read, and cannot read terabytes each night. In a large backup one may stay for 30 days, or 37 while the scrub is behind. The share is estimated from the newest period's size.

**Tests** in `crates/archive/tests/archive/backup_faults.rs`, from `nightly_runs_mend_…` on, and `a_damaged_backup_fails_each_run_and_still_follows_the_chain`, which fails on the earlier program.

**Cost.** A single run takes up to 20 s longer, and a bucket may charge for those reads. A nightly run reads a thirtieth of the backup.
