# A lost member's host and port cannot be given to a replica
Status: open

**Cause.** `add-node` knows a node by its address, so that it can be run again. A lost member is listed until `resume --promote` has replaced it. So `add-node --replica` at its address fails with `node 0 is there, and is no replica`. Another port works.

**Test.** `a_replica_can_be_made_at_a_lost_members_host_and_port` is expected to fail.
