# An archive that had just been filled could not be restored, for up to a day

**Found by** CI, in two new tests. In one `archive-moving` never ended, in 3 of 10 runs. In the other a refilled volume could not be replayed. A tester had seen the same after `accept-loss`.

**Cause.** A checkpoint that is made while an archive is far behind gets no tail, so it counts only once a period reaches its block. The next was due after eight more periods, or a day. On a quiet chain neither came, so the archive had every period and no checkpoint that counted.
A first guess was that the node waited for its index. Printing what it waited for showed that no block was safe.

**Fix.** A checkpoint is due at once if the archive has caught up, and has none that counts.

**Tests:** `an_archive_gets_a_key_by_a_move_to_a_new_place`, which then passed 10 of 10, and `volume_crashes.rs`. Neither fails every time without the fix.

**Cost.** One more checkpoint after an archive is filled.

**Open, and caused by this fix.** Its checker found by reading that a checkpoint also gets no tail if that would pass 8 GiB. So if such an archive's periods stand still while the chain grows that much, checkpoints follow each other with no rest.
Asking for a new period since the last would bring the bug back, for a checkpoint that is confirmed late. The fix stays, since the old bug needed no fault.
