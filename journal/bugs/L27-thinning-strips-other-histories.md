# L27: `drop-write-sets` stripped a backup in the same place

Status: fixed

**Found by** the archive tester. Three restores that had worked failed. A restored cluster lost its inherited write sets likewise.

**Cause.** Thinning deleted full objects without asking the other heads in the place.

**Fix.** It keeps a period's full objects while a backup or a restored cluster there names it, or a history that was given up needs it for a restore. The alarm `archive-behind` names the head. At first only a node's log did, though the archive grew.

Refusing the place would not help backups that are there already.

**Test.** Both `thinning_spares_…` in `crates/archive/tests/archive/deletions.rs`.

**Cost.** Those periods take a third more room than before, until the other history is deleted. The scrub then frees them.

Another model checked the seeded story's ending, which that alarm changed.
