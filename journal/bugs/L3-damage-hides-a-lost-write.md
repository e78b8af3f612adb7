# L3: further damage hid an unreadable last write
Status: fixed

**Found by** the consensus tester, a model.

**How it showed.** Five nodes held a receipted block and lost power. With one bit flipped in each one's last record the cluster waited, as
promised. With a second bit flipped in an older record, a zeroed last page, or a file cut short of its commit mark, it started by itself
without the block, and the nonce paid someone else.

**Cause.** `Catalog::find` judged the log's end only when it had found no other damage. Otherwise the segment went to `remains/`, whose
claim is the last sound record or the mark. The node mended up to that, and voted as a whole disk.

**Fix.** `Log::salvage` judges the remains too (`remains::may_hide_entries`), at every start and before anything is mended, and writes `garbled` unless
the disk names its last entry. It names it if the last record is sound, or if sound headers lead to the end of the file and the mark names that entry.
A log that ends before its mark is garbled, since what took those entries may have taken more. So is a short last write beside a damaged
mark, which would have been the only sign that the file had lost its end.

A file that is cut short *after* its mark still passes for a torn write. Nothing on the disk tells them apart, so it is an old disk.

**Tests.** `signs.rs` in the log's tests. `no_further_damage_hides_a_lost_last_write` crosses seven losses with five other faults. It, `a_lost_last_segment_shows_with_or_without_the_mark` and
`damage_to_the_remains_shows_at_the_next_start` failed before the fix. `damage_that_hides_nothing_leaves_the_disk_its_vote` guards the other side.
`more-damage-hides-a-lost-last-write` exits 0 in all four modes, and so does its control.

**Cost.** A majority of such disks now waits for a forced start, also where nothing was in fact lost. A start with remains reads them once more. No format changed.
