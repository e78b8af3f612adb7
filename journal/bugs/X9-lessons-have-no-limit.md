# X9: calls that paid no fee held the preparers in lessons
Status: fixed

**Found by** the core tester. 1,000 expired calls with new selectors got 74 of 75 other payments refused.

**Cause.** A scout ran each quickly, with stretches or digests. To learn a program, the same thread then ran it under plain revm, with no limit. So did a checker.

**Fix.** A warmer's lesson has 2 ms, or 20 ms in the second tier. A checker's has [a scout's limit](X9-checker-runs-on-guesses.md). A lesson that is cut short is still charged to the budget for traces.

**What is left** (reasoned). Those 2 ms are not charged to the sender. A warmer no longer learns from an expired call (`an_expired_call_teaches_nothing`). Other calls that never pay, such as those behind a missing nonce, can still use up a node's budget for traces, which costs only speed.
`one_contracts_endless_new_functions_leave_another_its_first_trace` is expected to fail.

**Test**, seen to fail first: `a_late_call_that_repeats_a_precompile_makes_no_long_lesson`. The checker's limit on lessons has no test of its own.

**Cost.** A call that plain revm cannot finish in that time may get no program.
