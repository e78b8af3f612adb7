# A log file with a bad sector in its footer gives none of its sound records
Status: open

**Found by** the last tester. One segment had its last sector bad on four of five nodes, and its first on the fifth. Every entry had a sound copy, but after a restart no node recovered. Nothing was destroyed, and it ends when the sectors can be read.
Likewise, a renamed archive's file is not used if its footer is damaged on every node.

**Cause.** `Shared::sealed`, in `log/src/catalog/sealed.rs`, walks a file's records only if its footer reads and is unsound. [That mends flipped bits](H7-footers-and-missing-files.md). A read that fails ends the opening.

**Not tried.** The walk could follow a failed read too, as `reopen` does. But its short table is kept, and says which entries a node lacks, which a forced start takes as proof.
[A like change](L-passing-fault-blanks-the-only-copies.md) once lost receipts, and no time was left to have this one tested.

**Test.** `a_segment_gives_its_sound_records_although_its_footer_has_a_bad_sector` is expected to fail. `a_segment_with_a_bad_sector_on_every_node_is_mended_from_the_rest` is its control.
