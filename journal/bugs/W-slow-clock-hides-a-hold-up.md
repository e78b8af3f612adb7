# W: through HAProxy, equal payments both succeeded at a node whose clock was behind
Status: fixed

**Found by** the third clients tester. One follower's clock was 5 s behind, and the balancer could not reach it for 1.8 s. Each call that was held up was a second success: 7 of 40 wallets in each round.

**Cause.** [A call is dated from the balancer's time](W-second-try-succeeds-twice.md), which the node compared with its own clock. One that was behind hid the delay.

**Fix.** It takes the later of its own clock and the median of the members', or the median alone if its own is over 2 s ahead. A balancer's time that is over 1 s in the future counts as 30 s ago, as one far in the past does.
Doubting every call at a node that lacks the agreed time was rejected: its late repeats would be `undated` for 30 s.

The median was first of those that are heard, and the tester of the fixes showed the bug again with two slow clocks and a partial cut. It is now the latest that the median of all members can be
(`a_minority_that_is_behind_does_not_set_the_latest_time_…` in `node/src/clock/survey.rs`).

**A balancer whose own clock was ahead** hid as much of a delay, since that request is the same bytes as a prompt one from a right clock. With the tester's script and a balancer 3 s ahead, all 9 calls that were held up were second successes.
Now its health checks carry its time too, and a node dates a stamp by how far it lags the others from that address in the last 30 to 60 s. That needs neither clock to be right, and only adds doubt. None of 10 is a second success.
Test, which had been expected to fail: `balancer::a_balancer_whose_clock_is_ahead_hides_no_hold_up`. It now sends health checks during the hold-up, and a test in `tests/clients/faults.test.mjs` shows that HAProxy's have the header.

**A fix that was undone.** One tester found that minute of `undated` answers long, and it was cut to 4 s. The next then got two successes again, from a request that was held up while the clock was put right.
`undated` is at least true, so [the minute is back](P-clock-set-back.md). `a_request_that_is_held_up_while_its_balancers_clock_is_put_right_keeps_its_age` failed with 4 s.

Another balancer, which stamps no checks, showed a node no prompt stamp to compare with. That is [W15](W15-stamps-with-no-health-check.md).

| Rejected by reasoning | Why |
|---|---|
| The balancer states a duration, or its count of retries | HAProxy writes its headers before it connects, and no duration covers packets that are sent again |
| One offset for all senders | Any client could then make every repeat `undated` |

**Tests**, seen to fail first: `a_node_with_a_wrong_clock_dates_a_repeat_…` in `crates/cli/tests/repeats.rs`. `balancer::a_payment_is_dated_…` in `crates/rpc/tests/api` had expected no doubt from a balancer that is an hour ahead, and now expects 30 s.

**Cost.** Behind a balancer whose clock is over 1 s ahead, repeats are `undated` for 30 s. A clock that is set back adds its step to the doubt for up to a minute, since that looks like a hold-up. A request through a balancer takes one more lock, and a connection one more system call.
