# A hole in an old segment outlasts a forced start
Status: fixed for an entry well before the holder's store. Open for a later one

**Found by** the simulation. A committed entry of a sealed segment was damaged on every running node that had it. The members that lacked it could never catch up, so the cluster stayed down, even after `resume --lost`.

**Cause.** A start repairs or gives up only the log's end. The holder's store had long passed the entry, but its log claimed to have it, so nobody copied that store.

**Fix.** Under the operator's order, and only while the hole keeps a majority back, the holder moves its base past that segment: `pass_hole`, in `recovery/src/history.rs`. The others then copy its store, as they do after a trim. No file is removed, and no later block is lost.

**Test.** `a_forced_start_passes_an_old_entry_of_which_the_only_copy_is_damaged`.

**Cost.** Blocks before the hole give errors, unless an archive has them.

## Still open

A store opens only with its last 256 blocks. If the segment ends later than that, the log would have to be cut at the hole, as its last segment can be. The hole is found only by a running node, and only a start can cut, so that needs a durable note and a restart. It was not built.

Seed 90 of `lost_nodes_that_return_with_entries_that_were_given_up_change_nothing` is that case, and is expected to fail for entry 329 of node 0. An excuse for all seeds was proposed, and rejected as weaker.
Seed 74 failed with it, and was the test's mistake: a returning disk was rewritten only up to its first hole, a fault that nobody drew.
