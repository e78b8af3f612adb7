# W: through HAProxy, equal payments both succeeded at a node whose clock was behind
Status: partly fixed

**Found by** the third clients tester. One follower's clock was 5 s behind, and the balancer could not reach it for 1.8 s. Each call that was held up was a second success: 7 of 40 wallets in each round.

**Cause.** [A call is dated from the balancer's time](W-second-try-succeeds-twice.md), which the node compared with its own clock. One that was behind hid the delay.

**Fix.** It takes the later of its own clock and the median of the members', or the median alone if its own is over 2 s ahead. A balancer's time that is over 1 s in the future counts as 30 s ago, as one far in the past does.
Doubting every call at a node that lacks the agreed time was rejected: its late repeats would be `undated` for 30 s.

The median was first of those that are heard, and the tester of the fixes showed the bug again with two slow clocks and a partial cut. It is now the latest that the median of all members can be
(`a_minority_that_is_behind_does_not_set_the_latest_time_…` in `node/src/clock/survey.rs`).

**What is left.** A balancer whose own clock is ahead hides as much of a delay: that request is the same bytes as a prompt one from a right clock. Learning each balancer's offset from its earlier requests
would narrow that, and was not built. Test, expected to fail: `balancer::a_balancer_whose_clock_is_ahead_hides_no_hold_up`.

**Tests**, seen to fail first: `a_node_with_a_wrong_clock_dates_a_repeat_…` in `crates/cli/tests/repeats.rs`. `balancer::a_payment_is_dated_…` in `crates/rpc/tests/api` had expected no doubt from a balancer that is an hour ahead, and now expects 30 s.

**Cost.** Behind a balancer whose clock is over 1 s ahead, repeats are `undated` for 30 s.
