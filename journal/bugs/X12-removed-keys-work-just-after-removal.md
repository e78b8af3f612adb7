# X12: a node's keys worked just after `remove-node` returned
Status: fixed

**Found by** the tester who ported the old reproductions. For about half a second most members still let the keys in, and one message halted the cluster.

**Cause.** The command waited only for the leader. A follower learns of the commit later, and passed it on to its links only at its timer's next turn.

**Fix.** The command asks every other node for its register until that has the removal, and names each node that is silent, recovering, or 5 s late. A node passes its register on to its links before it answers.

**Test.** `a_removal_holds_at_every_node_that_the_command_does_not_name`, which failed without the fix.

**Cost.** `remove-node` takes a moment longer, and about 2 s more beside a node that is paused or cut off.
