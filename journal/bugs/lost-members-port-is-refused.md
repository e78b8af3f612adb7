# A lost member's host and port could not be given to a replica
Status: fixed

**Cause.** `add-node` knows a node by its address, so that it can be run again. A lost member is listed until `resume --promote` has replaced it. So `add-node --replica` at its address failed with `node 0 is there, and is no replica`.

**Fix.** If there is no leader, and that member does not answer, the replica is listed as its successor, as `replace-node` lists one. With a leader the refusal stays, and says to remove the member first.

**Test.** `a_replica_can_be_made_at_a_lost_members_host_and_port` goes on to the promotion. It failed before.

**Cost.** None.
