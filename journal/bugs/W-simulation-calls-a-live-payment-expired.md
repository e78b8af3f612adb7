# A simulation says that a live payment never will be applied

The tester of W20's fix found it. With `validation`, a deadline 700 ms away got the send's final `transaction expired`, and the payment was then applied.

The simulated block's time is the next whole second, and the check reused the send's words. It now says that the chain may still apply the payment.

**Test:** an assertion in `rpc/tests/api/simulate.rs`, written with the fix. **Cost:** none.
