# Two followers with the same wrong value had a right block withdrawn
Status: fixed where a second record shows the value to be wrong

**Found by** the review of known issues.

**Cause.** Two checkers that call a block wrong decide it, and neither looked at its own records first. The maker then found no fault in its own, and held itself damaged. No receipt was lost.

**Fix.** Before it votes against a transaction, a checker compares each value that it read with its checksums, its sums, or the code's hash. For an old value that differs, it also asks its peers and its log.
One that finds itself wrong declines the share, and repairs itself. So a lone follower with a wrong store no longer needs an operator either.

Having the other followers outvote the two was rejected by reasoning: a check that panics ends each node that is asked, and would then end a majority.

**Test:** `two_followers_with_the_same_wrong_value_have_no_right_block_withdrawn`, which failed first. Its ledgers now confirm reads, as a node's do.
`a_corrupt_follower_withdraws_and_rejoins_once_it_is_emptied` needed the follower not to find its own fault, and became `a_corrupt_follower_whose_check_differs_repairs_itself`. A model that wrote neither found both as strict. `state-damaged` keeps its tests with real nodes in `withdrawals.rs` and `rejoin/damage.rs`.

**What is left.** Two nodes with no sums, which are wrong alike in a key that the transaction only reads. Asking the log for every such key could hold up the withdrawal of a wrong block for seconds.

**Cost.** None for a right block. A vote against a wrong one waits for one more run, and one round of reads.
