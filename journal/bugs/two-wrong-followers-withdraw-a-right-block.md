# Two followers with the same wrong value had a right block withdrawn
Status: fixed

**Found by** the review of known issues.

**Cause.** Two checkers that call a block wrong decide it, and neither looked at its own records first. The maker then found no fault in its own, and held itself damaged. No receipt was lost.

**Fix.** Before it votes against a transaction, a checker compares each value that it read with its checksums, its sums, or the code's hash. For an old value that differs, it also asks its peers and its log.
One that finds itself wrong declines the share, and repairs itself. So a lone follower with a wrong store no longer needs an operator either.

Having the other followers outvote the two was rejected by reasoning: a check that panics ends each node that is asked, and would then end a majority.

**Test:** `two_followers_with_the_same_wrong_value_have_no_right_block_withdrawn`, which failed first. Its ledgers now confirm reads, as a node's do.
`a_corrupt_follower_withdraws_and_rejoins_once_it_is_emptied` needed the follower not to find its own fault, and became `a_corrupt_follower_whose_check_differs_repairs_itself`. A model that wrote neither found both as strict. `state-damaged` keeps its tests with real nodes in `withdrawals.rs` and `rejoin/damage.rs`.

**Without sums.** That left two nodes which are wrong alike in a key that the transaction only reads. A checker now asks its peers and its log about every key that it has no second record of, up to 256, and begins no more after 3 s.
`two_followers_without_sums_that_misread_one_key_have_no_right_block_withdrawn` fails without that. Its first form passed either way on a busy machine, since a sound follower always got the share first. So it stops those.

**Where the log cannot decide.** The tester of that fix broke it on five nodes, with sums too. The genesis shared the wrong file or was dropped, so a dispute only asked for a scan, and the checker voted all the same.
The sound leader left, a wrong follower led, and a wrong result was receipted. Both tests had left the genesis sound.
A checker with such a dispute now declines. Its scan then condemns the store, or settles the dispute. `two_followers_whose_logs_cannot_decide_a_misread_key_have_no_right_block_withdrawn` failed first.

**What is left.** A wrong key beyond those bounds. Without them, a wide call could hold up the withdrawal of a wrong block for many seconds.
`a_checker_that_misreads_one_of_over_256_keys_does_not_vote_against_a_right_block` is expected to fail. The bound of 3 s has no test.
Two such followers may also [halt the cluster](two-wrong-followers-halt-for-a-right-block.md).

**Cost.** None for a right block. A vote against a wrong one waits for one more run, and one round of reads. Without sums it also waits for those answers.
If every checker has a dispute, as when a leader with a wrong store contradicts followers without sums, [payments wait for a scan](wrong-leader-holds-up-its-withdrawal.md). That is minutes for a large state.

**What was left** ended when [sums became compulsory](../compulsory-sums.md).
