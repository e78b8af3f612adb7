# P: `verify` and `replay` copied the state onto the system's volume
Status: fixed

**Found by** the operator's tester. With `data/` on a volume of its own, as the manual advises, both commands filled the host's other volume, and failed on a sound node.

**Cause.** Their scratch folders were beside `data/`. Those hold hard links, which became copies across volumes.

**Fix.** They are now in `data/`. A start removes them from both places, and does not take them for a sign that the folder has run.

**Test.** `a_check_copies_no_state_from_a_volume_that_holds_only_the_data` failed before. The tester's script and its control exit 0.

**What the fix broke.** The tester of the fix left 8 MiB free on the data's volume. The links fitted, `replay`'s scratch then did not, and it failed where it had passed. Only making the scratch had fallen back to `TMPDIR`.
Now the whole check begins again there. That tester's script exits 0. `work_that_fills_the_datas_volume_begins_again_elsewhere_but_only_once` tests the rule alone, since a replay must write millions of slots before it needs room.

**Cost.** A `replay` that fills the volume does its work twice.
