# An archive that always lagged by over eight periods was never thinned
Status: fixed

**Found by** `a_restored_cluster_lacks_just_the_write_sets_that_its_source_lacks`, which twice waited in vain for thin periods on a busy machine.

**Cause.** Thinning stays behind the older checkpoint, which gives way only to one that the archive's periods have reached. A new one was due every eight periods, and took the place of the newest before they had reached it. In runs that passed, the archive lagged by 9 to 18 periods.

**Fix.** Growth makes a checkpoint due only once the periods have reached the newest.

**Test.** `the_older_one_moves_on_though_the_archive_always_lags_by_more_than_eight_periods`. Without the fix, the older one was still the first after 83 periods.

**Cost.** An archive that lags gets fewer checkpoints, and so fewer tails.
