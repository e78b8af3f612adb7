# L28: a backup succeeded, though it could not be restored

Status: fixed

**Found by** the tester of leads, from a known issue. One old bit flipped, and later runs said nothing.

**Cause.** A run read 64 MiB and as much as it added, so a quiet cluster's pass could take years. A lost object was noticed no sooner. Damage that the cluster could not mend was logged as copied again.

**Fix.** A run also reads the share that has fallen due by the clock: everything in 30 days. It lists 32 periods, and each that it fetches. It says when it has left objects unread. Damage that it cannot mend fails the run, after the new blocks are kept, and later runs name the gap.

The head first had only the last gap. The tester of fixes found that it hid every earlier loss, and never ended. It now has each period's, as `a_gap_hides_no_earlier_loss_and_ends_when_its_object_is_put_back` shows.

**Not covered.** A run cannot know of a bit that it has not read. The tester's script passes because the run now says so. The month is estimated from the newest period's size.

**Test.** `nightly_runs_mend_any_old_object_within_a_month`, `a_lost_object_is_found_long_before_the_scrub_would_read_it` and `damage_that_the_cluster_cannot_mend_fails_the_run_that_finds_it`, in `crates/archive/tests/archive/backup_faults.rs`.

**Cost.** A nightly run reads a thirtieth of the backup. The first after a month's pause reads all.
