# A replica kept no note of a former archive
Status: fixed

**Found by** a lead of the archive tester. A trimmed replica whose `upkeep.archive` had changed had no `archive-moving`, and did not read the old place. So once replicas had taken over in mid-move, nothing said that the old archive had the only copy of history.

**Cause.** Only members noted their places. A node let go of a former one by what it had told the log that it reaches, and a replica tells the log nothing.

**Fix.** A replica notes each place whose archive the log shows to be filled. It lets go of a former one once the archives that it finds in its present places hold all before its log, and it has seen their objects. Reading an archive through, and repairing it, is left to the members. The note outlasts a promotion.

**Test.** `a_replica_needs_a_former_archive_until_the_new_ones_have_its_history`, in `crates/cli/tests/rejoin/holders.rs`.

**Cost.** A replica has the alarm `archive-moving` during a move.
