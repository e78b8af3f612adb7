# X9: cheap calls stalled their checkers on guessed values
Status: fixed

**Found by** the core tester. 200 calls of 28,000 gas failed 50 of 75 other payments. Each would have burnt 16 million gas if a slot were empty.

**Cause.** A check took a cold value for empty, and ran on with no limit.

**Fix.** A check ends at its first cold value. Only the scout goes on with guesses. It has 20 ns of its thread's time for each unit of gas that the transaction used, from 1 to 20 ms. It gives no verdict, so no limit can condemn a block.

**Test**, seen to fail first: `a_guess_does_not_make_a_cheap_call_dear`.

**Cost.** A check that lacks a value makes part of one more run.
