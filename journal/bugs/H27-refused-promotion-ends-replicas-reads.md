# A promotion that is refused has already stopped the replicas
Status: fixed

**Found by** the design reviewer, and shown by the recovery tester. Both are models. The archive was in the lost site, so `resume --promote` was refused. All four replicas had stopped serving, and stayed so.

**Cause.** They were restarted as members before most checks.

**Fix.** The command makes every check first, and makes them again after the restart. Two smaller faults went with it. Named members that run were counted as gone, so a promotion that left four was refused. An archive that `--lost-archive` had given up was still read, since the order did not name it.

**Tests.** `a_promotion_that_is_refused_leaves_the_replicas_serving`, and the end of `what_a_replica_cannot_read_for_now_is_not_given_up`.

**Cost.** None.
