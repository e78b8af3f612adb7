# A forced start from an archive forgot its halt
Status: fixed

**Found by** the core tester, a model, as a lead. The test below then showed it: every `data/` was lost in a halt, and the cluster served the wrong block with no alarm.

**Cause.** A head notes the halt, but only `restore` and `verify` read that.

**Fix.** A node that must copy the archive's end records that halt before it takes the order, unless its folder shows that it was cleared. It tells the others as it would any halt.

**Test.** `a_forced_start_from_an_archive_brings_back_its_halt`, which failed before.

**Cost.** One more read of the heads for such a node. A halt that was cleared in the moment before the loss must be cleared again.
