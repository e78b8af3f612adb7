# A new node has no archive
Status: fixed

**Found by** the tester who followed the manual, a model. After an archive was set up on the hosts, `replace-node` made a node without one. It passed `/health`, and failed every read of old history.

**Cause.** Its settings came from the copies that `init` had left.

**Fix.** They come from a running member. If none answers, the command says that the copies are used.

**Test.** `a_replacement_has_the_role_and_the_settings_that_the_cluster_has_now`.

**Cost.** Edits to those copies no longer reach new nodes. Edit the new node's own folder.
