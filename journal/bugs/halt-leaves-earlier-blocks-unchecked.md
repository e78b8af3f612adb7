# A halt left earlier blocks unchecked
Status: fixed

**Found by** the review of known issues.

**Cause.** With `audit_share` under 1, a halt hid the block that was found wrong, and those after it. Nobody went back to the blocks that were not drawn, so an earlier wrong one was still served.
A halted node also raised no dispute, and gave no second opinion.

**Fix.** In a halt each follower checks the earlier blocks that nobody has, back to the last acceptance or the start of its log. A dispute about a block that is still served goes on, so two followers move the halt back.
The sweep for a retired program was not reused: it runs only after a retirement, and keeps its progress in the cluster's state.

**Test:** `a_halt_finds_an_earlier_wrong_block_that_was_not_drawn`, now for each kind of mistake. It failed first.

**Cost.** One thread of low priority on each follower, in a halt only. All check the same blocks, so more followers are no quicker.
Until the check reaches a block it is served unchecked, as that setting says. A node of 0.5.0 takes the earlier halt, but gives no second opinion in one.
