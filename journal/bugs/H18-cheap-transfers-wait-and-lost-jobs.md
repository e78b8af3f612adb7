# H18: cheap transfers with much gas wait up to 1.2 s, and the 8 s sweep may hide a lost job

Status: partly fixed

**Found** in the project's own measurements: [the manual's](../earlier-figures.md#overload-and-hard-traffic), and [the run that led to the sweep](../windows.md#every-wait-ends).

**The transfers** have not been slow again on real nodes. The stress tester's four runs had p99 20 ms. In six more, on five nodes of a machine with several times too much work, with programs and without, the slowest of 64,000 took 241 ms.

A made-up clock shows two ways in which they can be, and both are closed. Whether either was the cause of the figure is not known. Costly calls waited up to 8 s in those runs, and so would a transfer that is taken for one.

| Cause | Fix |
|---|---|
| A thread's CPU time includes interrupts and page faults. One of 0.4 ms during a run under revm moved that payment to the large tier | An ordinary run that was over its time is made once more. If that is late too, the thread's next 16 runs get no second try |
| One such measurement doubled the guess for a function of 0.2 ms or more, which moved all its calls there | A guess takes two measurements running to leave the first tier |

**Test.** `a_jump_of_the_clock_does_not_put_a_cheap_call_behind_costly_ones` in `pipeline/tests/pipeline/costly.rs` fails with either fix left out: calls of 10 ms take 300.

**Cost.** Calls of a new costly function take up to a seventeenth longer among payments, and one more of them is needed to learn its cost.

**Open.** Cheap and costly calls of one function, with like sizes and gas limits, share one guess. So the cheap ones wait among the costly, and are refused with them in overload. Those of another function take 14 ms under the same load.
`a_cheap_call_does_not_wait_for_costly_ones_of_its_own_function` is expected to fail. Only running a call tells the two apart, and a first run of every costly call among payments is what the guess is there to prevent. No fix has been tried.

A guess by sender and function was weighed for 0.5.0, and not built. It helps only a sender that has called before, and the test's have not, like most of 30 million wallets. It needs a table that grows with senders, and a sender could earn the first tier with one cheap call for each costly one.

**The lost job.** With the sweep turned off, the pipeline's 103 tests were run with 1,000 cases for each property. Nearly all of them require every job to end, and all memory to come back.
Only the three tests of the sweep itself failed. So no job is lost in what those tests do; a fault in the threads that drive a real leader would not show there.

A tester later found [one such job](H-created-contract-moves-a-nonce.md), which is fixed. The sweep leaves a trace of any other: its client is refused, and `forewarn_overloads_total{cause="overdue"}` counts it.
