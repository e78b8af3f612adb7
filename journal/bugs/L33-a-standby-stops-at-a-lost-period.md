# L33: a new standby never got past a period whose loss was accepted
Status: fixed

**Found by** trying a case that the recovery tester, a model, had only reasoned. Members had their own volumes, `accept-loss --period 3` had been given, and replicas were added. They kept `history-incomplete`. After the site's loss and a promotion, the period after the lost one was gone too: 42 more receipts of the first 500.

**Cause.** An object of a lost period is skipped if no archive has it. The answer was the first failure among the volumes. A leader takes no replica's call, so if its volume came first, the answer was always "unknown".

**Fix.** For a period whose loss was accepted, one archive's word that it lacks the object outweighs another's silence. Any archive that has it still gives it, and the scrub asks again.

**Rejected:** leaving out the leader. A member that is down would then hold the copy up in the same way.

**Test.** `a_replica_keeps_the_blocks_around_a_period_whose_loss_was_accepted`, which failed before.

**Cost.** None.
