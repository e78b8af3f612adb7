# W: a second try succeeded at a node that had restarted, beside its equal

Status: fixed

**Found by** the tester of the clients' fixes: with one follower cut off and another restarted, 1 and 5 wallets of 60 got two receipts for one payment.

**Cause.** [A call is dated from when it came to the balancer](W-second-try-succeeds-twice.md). But a date before the node's start was taken for that start, when the block in its `settled` note was already old.
The same mistake was in the list of when blocks were learnt: those that had left it counted as old at any date.

**Fix.** The note counts for a balancer's call only if that came after the node started. A call that lay in the node's own socket still gets its benefit, since notes end before the socket is left unread.
A block that has left the list keeps a time.

**Tests.** `a_repeat_that_a_balancer_had_before_a_restart_does_not_succeed_after_it` in `cli/tests/repeats.rs` fails without the fix. `a_block_that_is_forgotten_was_not_settled_before_its_time` covers the list, and was not run without it.

**Cost.** A second try of an old payment gets `undated` in more cases, as the manual already says that it does.
