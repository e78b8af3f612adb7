# `accept-loss` passes over a former folder that is away
Status: fixed

**Found by** the tester of L32's fix, a model, by reading. Every node had been given a new volume, and the old ones were not mounted. `accept-loss --through` gave up all that they held.

**Cause.** It counted only the archives that `upkeep.archive` names now.

**Fix.** Both forms refuse while a node has the alarm `archive-moving`, unless they are given `--unused-are-lost`.

**Test.** `old_blocks_are_not_given_up_while_a_former_folder_is_away`.

**Cost.** That flag, if the former folders are really lost.
