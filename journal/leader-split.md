# The leader in two parts

**Problem.** `Leader` had 35 fields, with its methods in nine files, and ten files reached into its windows. The executor's thread also admitted, queued, dispatched and replied, which was 2.7 of its 8.6 µs a `checkout`.
So nearly any work on speed would edit the same lines, and admission could never have a thread of its own. The gateway, the warmer and the leader were one crate.

**Decision.** `gateway`, `warm` and `leader` are crates, over `protocol` and `pool`. The leader is `Admission` and `Executor`, which exchange batches of orders and reports. They still share a thread, and exchange after every step.

## What they shared, and what replaced it

| Shared | Options | Chosen |
|---|---|---|
| "A job lives while it has its place": the executor looked at the windows before each turn | A flag in each job, taken by an atomic step: an allocation for every payment. Sweeping the executor's lines and lanes at each end: a pass over thousands of jobs, just when overloaded. A recall, which the executor confirms | The recall. Only a job that ends in the executor's hands pays, and its refusal waits for the confirmation |
| Which rival for a nonce is first | Asking at the turn | A flag, set when the job is lent. A rival that has ended since costs the job one more trip |
| Pins on old blocks, counted beside the written keys | | Admission counts them, and names the pinned blocks with each block that is applied |
| Memory, shares of the preparers and hints' allowances, which a turn gave back | | Reports |
| A new sender's next nonce, which may be uncommitted | A table of every moved nonce in admission: a write for each payment. An order that asks: the answer is needed at once, or a run is warmed that should be parked | **Not replaced.** Admission is lent a look at the executor's writes |

Holds and parking are one module, and a place has one `Custody` where it had two options. A job's pack, its preparer's rehearsal and its slow rehearsal were three fields, confirmed in three places. They are one `Forecast`, with one `confirm`.

## How it was checked

The 153 tests of the leader and of a payment's path passed unchanged. One test of cues had used the insides of both sides, and is now a half in each crate.

On one thread no batch is ever late, so nothing would test the recall. The simulation therefore has a storm in which batches wait at random. A planted bug refuses a lent job without the confirmation.
A first story for it held all batches until the jobs were overdue, and needed 741 seeds: a job's order and its recall then come together, and it never runs. An overload with late batches catches it in 6.

`leader_alone` played 145,000 `checkout` twice, saturated, on four shared vCPUs without LTO. Six runs of each build, in turn. Cells are the median and the range, of the second playing.

| | The leader's µs | Its executor's thread | Thousands a second |
|---|---|---|---|
| Before | 67.1 (62.8-72.0) | 10.4 (9.6-11.7) | 55.6 (53.0-60.4) |
| After | 64.1 (61.5-72.4) | 10.4 (9.6-16.8) | 58.9 (52.0-62.5) |

In eight runs of a first playing the executor took 10.5 (7.2-11.3) and 10.6 (8.7-14.1), but its share of the leader rose from 14.6% to 15.8%. So a cost of up to 1 µs is not excluded.

## Left, before admission has its own thread

- The look at uncommitted nonces.
- A run of held nonces is released one job for each exchange. Between threads that would be one for each round trip, so a release must then carry a stretch of the run.
- Admission fetches a job's window when it lends the job, and counts on it being near when the report comes.
