# H: an archive's key could not be changed once nodes had trimmed

Status: fixed

**Found by** the tester of fixes, who followed the manual. The new archive got no period, old blocks gave errors, and the alarms blamed a sound object.

**Cause.** A node opened its former places with its present key, and dropped the error.

**Fix.** It notes each key's file that it has used, or that it had none, and tries those on a former place. `archive-moving` says why one cannot be read.

**Not covered.** A forced start during such a move opens the old place with the present key. It refuses, and names that place.

**Test.** `an_archive_gets_a_key_by_a_move_to_a_new_place`.

**Cost.** None.
