# One queue and one build for the tests

`.ci/run` took 24 to 33 minutes on 32 cores, and never ran the program that is shipped.

| Cause | Change | Gain |
|---|---|---|
| 72 test programs ran one after another, so each waited for its slowest test | `cargo-nextest` runs all from one queue, with at most 16 clusters | All 1,358 Rust tests took 279 s |
| Tests were built with four sets of features | One build with planted bugs, which do nothing until a test names one | Three partial builds fewer. Not timed alone |
| Lints and client suites waited for the Rust tests | With eight cores or more they run beside the queue | The client suites alone take about 7 minutes, and are now the longest job |
| Only the release build ends at a panic, and only it lacks the tests' features | One fault run uses it, and a node's panic hook aborts in every build | It adds a minute. The build runs beside the tests, at the lowest priority |

The simulation and the conformance tests use many cores and no clock. They run at the lowest priority, so that they do not starve clusters that run in real time.

The experiments stay in the lint, though a review advised taking them out: beside the tests they cost no time, and they would otherwise stop compiling.

## What the mixing found

- [Busy nodes took every aio context](bugs/H-workers-take-every-aio-context.md). The benchmark's tests had only ever run beside each other.
- `a_write_that_fails_leaves_nothing_for_the_next_run` set a limit on a file's size while a write could be in flight. By reasoning, such a write ends past the limit, and was taken for the remains of a failed one. The test now sets the limit again once writes are failing. Its assertion is the same.
- With 32,768 process ids, the tests' threads use each again within seconds. One test took another's thread for its own stopped node, and the harness could have ended such a process. It now holds nodes by pidfd.

## Result

From a fresh clone on 32 idle cores, `.ci/run` takes 13 minutes with 1,616 Rust tests, against an aim of 12. The client suites and the release build each take about 9 of them, side by side.

## On two cores

The Rust tests of 31608377 ran in three parts, each under `taskset` on two cores, on a machine whose load was mostly 200 to 330. The client suites and Ethereum's public tests were not run.

| | Ran | Failed | The three parts together |
|---|---|---|---|
| Tests of real processes | 512 | [One](bugs/H-starved-node-greets-diallers-that-have-gone.md) | 105 minutes |
| The rest | 1,368 | None | 42 minutes |

## Sleeps

Five more sleeps became waits on a report, for which `forewarn_heir` and `forewarn_clock_agreed` were added. Those that stay are a fault's length, a time that a promise names, or show that nothing happens.
Two still wait for something that no node reports: for a server to leave the hold-up with which it begins, in `recovery/repeats.rs`, and for the poll in a waiting batch to have run, in `faults.test.mjs`.
