# W: through HAProxy, two equal payments both succeeded beside a frozen node
Status: fixed

**Found by** the clients tester: with one follower stopped, 5 of 12 wallets got two receipts for one payment from ethers. 0.3.0 left such a call on the frozen node.

**Cause.** One call lay at that node until [HAProxy moved it](H17-balancer-waits-on-a-dead-node.md), about 3 s later. The second node dated it by its own arrival, over 2 s after the commit, and so gave it the original answer.

**Fix.** A second try is taken to be ten minutes old, so a repeat that is found in the chain is `undated`. No clock is trusted for that.

The same can happen to a first try, since HAProxy waits 1 s for each dead machine that it tries to connect to, and cannot mark those retries. So it now sends the time at which a request came. That is by its own clock:
one that is ahead hides as much of the delay, and one that is behind makes repeats `undated` for longer, by at most 30 s. Marking every retry as a second try would need no clock, but would turn each refusal
into error 4 while any node is down.

**Tests**, seen to fail first: "of equal payments, the one that HAProxy takes away…" in `tests/clients/faults.test.mjs`, and `balancer::a_payment_is_dated_from_when_it_came_to_the_balancer` in `crates/rpc/tests/api`.

**Cost.** A second try whose first was applied now gets error 4 where it sometimes got the receipt. One more header for each request, and two looks at the clock.
