# H: one damaged follower failed every backup
Status: fixed

**Found by** the operator's tester. One bit was flipped in a cold page of one follower's genesis. Every `backup` chose that follower, and failed, until its scrub reached the page, which for 400 GB takes two days. Nothing was lost.

**Cause.** A failed check was only ever taken for the backup's own damage. The command read the whole backup, asked the same donor again, and gave up. A donor whose state did not match its root ended the same way.

**Fix.** Once the backup itself has been doubted, a failed check counts against the donor, and the next is asked.

**Test.** `donors_whose_state_fails_the_check_give_way_to_a_sound_one`, in `operator/backups.rs`, failed before. The tester's script and its control exit 0.

**Cost.** If the fault is in the backup's own volume, or in the chain, the command now tries every node before it fails.
