# A fill that timed out let viem sign equal payments
Status: fixed

**Found by** the core tester. A follower was paused for over 5 s during two estimates. Both fills got -32000, viem prepared the payments alone, and two calls reported one payment.

**Cause.** Only three listed kinds of error became code 3. A timeout, a doubted block and state that has left the window all share -32000 with a lack of funds.
The same mistake was in the refusal of a whole request for memory, which gave its fills -32005.

**Fix.** The list is turned round. An error is marked where it is known to be the call's own: bad arguments, the EVM's refusal, or a revert. Any other becomes code 3, as does a fill in a request that is refused whole.
A timeout is not handed to another node, or one slow call would hold up each in turn.

**Tests**, seen to fail first: `only_a_payments_own_failure_keeps_its_code` and `a_fill_that_is_refused_with_its_batch_is_not_filled_in`.

**Cost.** viem throws for such a payment, where it used to go on.

The fix at first left the refusal of an equal transaction unmarked, so that it said `not filled in` twice.
