# P: `verify` and `replay` copied the state onto the system's volume
Status: fixed

**Found by** the operator's tester. With `data/` on a volume of its own, as the manual advises, both commands filled the host's other volume, and failed on a sound node.

**Cause.** Their scratch folders were beside `data/`. Those hold hard links, which became copies across volumes.

**Fix.** They are now in `data/`. A start removes them from both places, and does not take them for a sign that the folder has run.

**Test.** `a_check_copies_no_state_from_a_volume_that_holds_only_the_data` failed before. The tester's script and its control exit 0.

**Cost.** None.
