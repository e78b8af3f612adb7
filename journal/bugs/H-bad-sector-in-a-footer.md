# A log file with a bad sector in its footer gives none of its sound records
Status: fixed, but for the renamed archive

**Found by** the last tester. One segment had its last sector bad on four of five nodes, and its first on the fifth. Every entry had a sound copy, but after a restart no node recovered. Nothing was destroyed, and it ends when the sectors can be read.
Likewise, a renamed archive's file is not used if its footer is damaged on every node.

**Cause.** `Shared::sealed`, in `log/src/catalog/sealed.rs`, walked a file's records only if its footer read and was unsound. [That mends flipped bits](H7-footers-and-missing-files.md). A read that failed ended the opening.

**Fix.** The walk follows a failed read too, as far as the first bad sector. Its table is short, and a forced start takes "damaged" as proof that a node lacks an entry: [a like change](L-passing-fault-blanks-the-only-copies.md) once lost receipts.
So the table remembers why it is short. A read past it tries the footer again, and gives that read's error, which may pass.

**Test.** `a_segment_gives_its_sound_records_although_its_footer_has_a_bad_sector` was an expected failure. `a_segment_whose_footer_cannot_be_read_gives_its_records_and_calls_none_damaged` has the kind of error. `a_segment_with_a_bad_sector_on_every_node_is_repaired_from_the_rest` is its control.
