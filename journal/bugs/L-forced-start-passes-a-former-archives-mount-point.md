# A forced start took a former archive's bare mount point for an empty archive
Status: fixed

**Found by** the archive tester. While a shared archive was being replaced, the cluster needed a forced start, and the old volume had not been mounted again. `resume --lost` exited 0 and gave up 235 of 435 archived receipts.

**Cause.** Every former place was allowed to hold nothing. That was written for volumes, where the node's own folder is missing while the volume is away. It stayed when shared archives joined the list.

**Fix.** A former shared archive must hold something of the cluster, as a present one must. `--lost-archive 5` is the way on.

**The same mistake elsewhere.** A cold start read no archive at all if `upkeep.archive` was empty, though the node still had a former one. It now reads those too.

**Tests.** `the_bare_mount_point_of_a_former_archive_is_not_taken_for_an_empty_one` and `members_that_were_put_back_and_name_no_archive_wait_for_a_former_one_that_is_ahead`, in `crates/cli/tests/rejoin/holders.rs`.

**Cost.** A former archive that was emptied while a node had `archive-moving` must be named in `--lost-archive`.
