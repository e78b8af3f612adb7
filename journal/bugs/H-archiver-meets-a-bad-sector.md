# H: a bad sector that the archiver met was never repaired
Status: fixed

**Found by** the core tester. Archiving stood still until the scrub came by. If the node met the sector as it caught up, it also failed `/health` and refused payments. Nothing was lost.

**Cause.** The archiver's reads noted no damage, and during a copy they had a client's priority, so their failure counted against the node.

**Fix.** They note it like any other read, and are always background work. A file that an emptied node left in the archive, and whose footer cannot be read, stopped the archiver in the same way. It is now passed over.

**Test.** `a_bad_sector_that_only_the_archiver_meets_is_repaired`, in `rejoin/archive.rs`, failed before. The tester's script exits 0 in both modes, as do its controls.

**Cost.** None.
