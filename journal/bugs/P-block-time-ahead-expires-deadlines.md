# While block time is ahead, every near deadline has passed

**Open.** The core tester set all five clocks an hour ahead for 4 s. Afterwards five of five payments with the manual's deadline were refused as expired. No final answer was false, and the fault is past those that are tolerated.

Each fix was worked out on paper, and is worse than the bug.

| Fix | Why not |
|---|---|
| Judge deadlines by the clocks once they are back | During the jump nodes called every deadline of the next hour `expired`, which is final. Such a payment may have been signed again, and would then be made twice |
| Ignore a large step until an operator agrees | A machine that was suspended, or whose clock was slow, sees the same step. Block time would stay behind, and payments would be made long after their deadlines |
| Make no blocks for a while after a large step | Every true correction stops payments for that long. A time server's wrong answer lasts for a poll or more, which is minutes |

**Test:** `block_time_follows_the_clocks_again_after_all_were_briefly_ahead`, which is expected to fail.
