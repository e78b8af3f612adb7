# A first start did not listen for replicas
Status: fixed

**Found by** the tester who records clients' requests, a model, by reading. If every member's first folder is deployed again while a replica runs on, the members look new. They listened for 0.4 s, and a replica calls every 0.5 s.

**Cause.** A first start was spared the wait, to be quicker.

**Fix.** It listens for 1 s, like any cold start.

**Test.** None of its own: without the fix the replica is missed only now and then. `old_disks_wait_for_a_replica_that_they_never_knew` covers the wait.

**Cost.** A new cluster starts 0.6 s later.

That tester's other lead, a stale list after the last replica's removal, had been [fixed](L31-rebuilt-member-leads-a-second-chain.md) by then.
