# Nodes that are made for a promotion have no archive

- **Found by** the upgrade tester. The fix for a new node's settings caused it.
- **Showed:** After the members were lost, three of four new members had no volume, and never trimmed.
- **Cause:** `add-node` took the settings of the only node that answered. That was a replica, which runs with its volume left out.
- **Fix:** A replica gives the volume that its file names. So a backup that is taken from one has it too.
- **Test:** `a_node_that_is_made_while_only_a_replica_answers_gets_the_members_volume`.
