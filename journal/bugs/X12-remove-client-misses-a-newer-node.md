# `remove-client` neither asks nor names a newer node
Status: fixed

**Found by** the tester who followed the manual, a model. From a folder older than a node that was cut off, the command succeeded in silence, and that node went on serving the key.

**Cause.** It asked only the nodes in `operator/cluster.toml`.

**Fix.** It asks [every node that any report names](../holders.md).

**Test.** `remove_client_names_a_newer_node_that_has_not_confirmed_it`.

**Cost.** None.
