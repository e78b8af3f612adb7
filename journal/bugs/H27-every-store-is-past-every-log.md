# Every log has lost the same end, and every store is past it
Status: the advice is fixed. The cluster still needs a backup or an archive

**Found by** the core tester, a model, as a lead, and then shown by deleting the last files of all five logs. Each node said to move its data aside, which would have left no copy of anything.

**Cause.** A store opens only with its last blocks, and a node gets another only from a peer or an archive. With every store moved aside, all five wait with `no peer answers`.

**Fix.** The alarm says to move nothing if every member has it and no archive has a checkpoint.

**Not built.** A node that still has the genesis and its whole log could make a store from those. This takes a fault on every disk, so it is past what is tolerated.

**Test.** `logs_that_all_end_before_their_stores_go_on_from_the_genesis` is expected to fail.
