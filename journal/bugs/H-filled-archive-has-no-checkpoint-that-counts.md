# An archive that had just been filled could not be restored, for up to a day

**Found by** CI, in two new tests. In one `archive-moving` never ended, in 3 of 10 runs. In the other a refilled volume could not be replayed. A tester had seen the same after `accept-loss`.

**Cause.** A checkpoint that is made while an archive is far behind gets no tail, so it counts only once a period reaches its block. The next was due after eight more periods, or a day. On a quiet chain neither came, so the archive had every period and no checkpoint that counted.
A first guess was that the node waited for its index. Printing what it waited for showed that no block was safe.

**Fix.** A checkpoint is due at once if the archive has caught up, and has none that counts.

**Tests:** `an_archive_gets_a_key_by_a_move_to_a_new_place`, which then passed 10 of 10, and `volume_crashes.rs`. Neither fails every time without the fix.

**Cost.** One more checkpoint after an archive is filled.

**It caused** [checkpoints with no rest](H-checkpoints-with-no-rest.md).
