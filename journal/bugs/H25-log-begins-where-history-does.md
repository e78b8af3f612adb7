# H25: a log that began just where history does was never indexed

Status: fixed

**Found by** the third tester of archives, a model.

**How it showed.** After `accept-loss --through`, a member that was replaced while there was no archive froze no period. It never trimmed, and once all had been replaced a new archive got nothing, with no alarm.

**Cause.** Its log began with the first block that was kept. The index went on from the log only if that began earlier, and otherwise asked the archive for the period of a block that was given up. And the first period was made from the entry of the block before it, which that log lacks.

**Fix.** Such a log will do for both. The cluster's state has that entry's index.

**Test.** `a_new_node_whose_log_begins_just_where_history_does_fills_an_archive`.
