# A late node refused a paid transaction by the old rules

**Found** by reading, in the [break test](../break-test-of-0.5.0.md), and then shown on five processes. A follower was paused, the base fee was lowered from 1,000 to 10 wei, and a payment
with a fee of 20 got its receipt. Sent again to that follower, it was told `max fee per gas less than block base fee`, three times of three. A client may take that to mean that it must pay again.

**Cause.** A gateway judged by the genesis's rules until its own head named others. So one refusal rested on neither a commit nor the nonce. A raised gas limit and a fork that brings EIP-7702 had the same window.

| Option | Verdict |
|---|---|
| Ask the leader for its head before such a refusal | Not built. It is a second way to wait for a commit, and the executor's verdicts have one |
| **Refuse early only what no rules allow, on every chain** | Chosen. It deletes the special case. A transaction with too low a fee now costs the leader what one from an unfunded sender does, and one with an early nonce waits for its turn to hear so |

Test: `a_node_that_has_missed_the_first_change_does_not_refuse_a_payment_that_it_allowed`.
