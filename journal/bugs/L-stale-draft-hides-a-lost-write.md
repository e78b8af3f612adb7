# A stale draft hid a lost last write
Status: fixed

**Found by** the log's own storms, in their first run: 5 of 1,000 seeds with flipped bits. 0.4.0 has it too.

**How it showed.** A bit flipped in the last write, which had been acknowledged. The start cut it as torn, and did not mark the disk, so the node would have voted as if it had lost nothing.

**Cause.** Unreadable bytes at the log's end are excused if the next segment's draft exists, since a seal was then under way. But a draft could outlive its seal. A seal that failed and was followed by a truncation left one, and
so did a start that died while it set a segment aside. It then excused whatever was later written at that index.

**Fix.** A draft excuses only the bytes of the very footer that a seal would write there, or their start. The writer also removes every draft when it opens or cuts the log.
Removing them alone would have left the start that dies.

**Test.** `flipped_bits_are_never_served_and_never_hide_a_loss`, in `crates/log/tests/storms.rs`.

**Cost.** A footer whose sectors reached the device out of order now marks the disk, as any other such write does. So does one that 0.4.0 was writing when it was stopped for the upgrade.
