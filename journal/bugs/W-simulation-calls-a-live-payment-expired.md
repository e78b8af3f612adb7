# A simulation says that a live payment never will be applied

**Open.** The tester of W20's fix found it. With `validation`, a deadline 700 ms away got the send's final `transaction expired`, and the payment was then applied.

The simulated block's time is the next whole second, and the check reuses the send's words. It should have its own, and judge the first block by the present time. No fix has been tried, and there is no test yet.
