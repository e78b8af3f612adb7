# H18: cheap transfers with much gas wait up to 1.2 s, and the 8 s sweep may hide a lost job

Status: open

**Found** in the project's own measurements: [the manual's](../../docs/performance.md#overload-and-hard-traffic), and [the run that led to the sweep](../windows.md#every-wait-ends).

**The transfers.** The stress tester did not reproduce it in four runs, whose p99 was 20 ms. `a_generous_gas_limit_costs_a_cheap_payment_nothing` passes. It was not run again on real nodes, since no quiet machine was free.
A guess, from reading: a transfer whose scout once takes 0.4 ms on a busy machine moves to the large tier, and there waits among the costly calls.

**The lost job.** With the sweep turned off, the pipeline's 103 tests were run with 1,000 cases for each property. Nearly all of them require every job to end, and all memory to come back.
Only the three tests of the sweep itself failed. So no job is lost in what those tests do; a fault in the threads that drive a real leader would not show there.

Neither has a test that fails, since neither was reproduced.
