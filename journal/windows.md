# One window for each sender

## The problem

Release 0.2.0 gave the hash of a transaction that only waited in the leader's memory. To honour that hash its "one rule" had grown 21 constants,
two exemptions, a memory of refusals and four ways to offer a payment again. It still lost 4,339 of 5,000 acknowledged payments in a planned restart.
Its memory of refusals kept itself alive, so a bank that resent after 600 ms was refused for ever. And it weighed a transaction by its gas limit, so a
third of cheap transfers with a generous limit were refused beside costly calls.

Once [success means committed](duplicates.md), nothing is owed to a waiting transaction, and load may refuse any of them. What is left is to choose well.

## The design

- **A window owns its jobs' lives.** It has a place for each, in nonce order, rivals in the order they came. Withdrawing a round, refusing from the top and
  failing a batch's stranded calls all just remove a place, and the job is freed wherever it next turns up.
- **The wait is computed as if senders took turns:** the sender's own earlier nonces, plus that much of each other sender's backlog. A histogram by the highest
  bit of each sender's share gives that sum in 20 additions. 0.2.0's `backlog + share` let one sender's backlog count against everyone, and so needed a second meter
  for large transactions. There is now one.
- **Cost is measured**, and guessed by contract, selector and the orders of size and gas limit. A guess falls at once and at most doubles. With a plain average,
  one thread that lost its core for 30 ms would send a popular function's next hundred calls to the slow tier, where 32 may wait (reasoned).
- **Turns are reckoned in work served**, not in time. With time (d0ca691), 6,000 payouts that cost 30 times their guess all fell due within a second, and other
  payments waited 2-6 s behind them.

## Senders that sign ahead, in overload

This took four designs. `bulk` was offered 80,000 a second for 6 s on nine machines, where about 50,000 fit. Each row is one run unless it has a range. The
leader was one of the quickest machines, except in the rows marked *slow*, whose leader takes 1.4 times the CPU.

| The leader | Receipts a second | Reads wasted | p99 of refusals, ms | A second after the load fell |
|---|---|---|---|---|
| Applies the rule to each nonce (4ca2365) | 26,200 | 40% | 302 | p99 1,923 |
| And counts held work against far nonces (a729fb9), *slow* | 16,600-19,700 | 10-26% | 55-78 | Half still refused |
| And refuses what has waited 80 ms for a gap, while it is wary; *slow*, never committed | 11,200 | 37% | 422 | Two thirds refused |
| Opens a window a stride at a time, without counting held work; five runs | 27,600-48,100 | 0-35% | 63-1,931 | p99 1,166 to refusals |
| Both, with 4 MiB of packs as the usual (3d429f2) | 44,700 | 17% | 72 | p99 87 |
| **Both, with 1 MiB** | **51,300** | **5%** | **28** | **p99 80** |
| The same with strides of 8 times the width, up to 500 | 57,800 | 17% | 35 | p99 86 |
| With 256 KiB, and those strides; or strides up to 250 | 49,000; 49,000 | 7%; 0% | 33; 44 | p99 71; 80 |

**My wrong guess** was that the first row was limited by its waste, since 26,200 over 0.6 is about the capacity. Removing the waste made it slower. The cause was the
batch. A refusal reaches its client only when its batch is answered, and so only once the admitted nonces beside it have run. An edge that moves with every nonce, and
with the backlog's noise, puts a refusal into most batches. Each then hides until the nonce before it has run, and costs a round trip and the client's timer: 16 nonces
in 45 ms. An edge that stands still, and then jumps, is straddled once a jump.

Short patience for gaps, which the design sketched as "park briefly", was the worst. It turns each hole into as many holes as there are nonces behind it.

**Nonces that have yet to come must be free on an idle leader.** Counted in full, a bank that resends 4 s late is 10,000 nonces ahead of itself. Its refusals then spend the
credit that would have let it in, and it is refused for ever again, with no memory of refusals at all (reasoned, and then tested).

**A nonce beyond the window is refused at admission.** At first it was prepared, so as to be told "nonce too high" from the state. One sender's flood of 80,000 a second
then took other payments' p99 to 203 ms; now it is 89.

## Forward first

A transaction leaves its follower before its hint is made, and the leader decides how long to wait. These are single runs of 6 s on nine machines, with the *slow* leader.

| Step | `checkout` at 40,000: p50 / p99 | Hints late | `bulk` at 20,000 |
|---|---|---|---|
| A wait of 12 ms, for up to a fifth of all jobs (d0ca691) | 59 / 152, and 114 / 244 | 19-24% | 124 / 586 |
| Hints spread over the hinters; three times the median hint's time, for each tier; as many large threads as others; longer pauses between messages (c8fd855) | 58 / 134 | 2.5% | 57 / 118 |
| An idle leader makes a large transaction's reads at once (4ca2365), with the quick leader | | | 61 / 150, against 52 / 192 and 57 / 121 without |

Spreading alone took a hint from 12-20 ms to 6-8, with 12 in each thread's hands. With 4, p50 at 20,000 a second fell from 25.6 to 22.7 ms, for a fifth more of the hinters' CPU; the same run had
huge pages for the whole heap, which took about 7% off the leader's CPU, no more than these machines vary, and were not kept. The fixed wait gave up on nearly every list's hint, and the leader's two large threads then scouted them all. The
last row was removed: a run waits for its slowest list, and the leader takes as long over a list as a follower does.

On this network a message costs the leader about 100 µs, in the tunnel and the link, whatever its size. So a gateway's pause between messages grows to 4 ms in a burst.

## Passing a lane

Without a program nobody knows which written values pick keys, so a lane planned them all, and took in every payment that added to the same total. A job now runs
ahead of the lane if, on the plan, it read nothing outside its own pack. My first version let a job that failed to pass found a lane of its own. Thousands then waited
on one key, with 257,000 attempts for 10,000 jobs, and a quarter of the ordinary payments were still refused.

## Slow transactions

One that cannot be rehearsed now holds the executor for up to 250 ms, and then none may for a hundred times as long. That is the largest share of time that leaves p99 alone.
Refusing a slow job that had waited 4 s for a thread was tried (4ca2365). It applied fewer of them, and gained payments nothing.

**A slow function was learnt too late.** One sender's thousand `spin` calls are all admitted before the first has run. Each then took a large preparer 20 ms, and a payment that had run out of its
0.4 ms waited behind them all. A large preparer now looks at the function's guess again. That alone gained nothing: the guess doubled to 51,200, and the last step to the slow tier's 60,000 was
left out as a small change. These are five nodes on a busy machine, with `--workload checkout --rate 3000 --warm-up 0 --seconds 4 --beside spin:1000:1000 --batch 1000 --budget`, a run to each figure.

| | Large preparers' µs a payment | Payments' p99.9, ms |
|---|---|---|
| Before | 560, 1,451, 1,501 | 694, 1,397, 474 |
| Looking again | 1,236, 1,377 | 2,092, 515 |
| **And learning the last step** | 104, 159 | 195, 110 |

## Every wait ends

A run left 25 payments with no verdict: their calls timed out, with "outcome unknown". Which queue held them was not found. Only two waits had a bound in time, a
gap's and a stuck job's. The rest were bounded in work, by a guess of the leader's speed, and a job in a lane or in the queue for a slow thread is not even in the backlog.

| Option | Verdict |
|---|---|
| A timer for each queue | Reasoned. A job passes through several, so their sum could still outlast its call, and the next new queue would have none |
| The gateway withdraws a copy before its call times out | Reasoned. It needs a message and an answer, since only the leader can say that a copy will not be applied |
| **One clock for each window**, swept twice a second (`leader/overdue.rs`) | Chosen. A window has a place for each job wherever that is, so no queue needs to know |

The clock runs from when the front job came, or the last of the nonces before it. So a sender that keeps filling its gaps is not cut off. At 8 s the window's jobs are refused, which is a verdict: none of
them can be applied. A slow job is spared while no payments flow, because an idle cluster must apply every valid transaction, however slow the machine.

At first that spared its whole window. In `costly`, on nine machines, the payments ended while one sender's thousand `spin` calls were still running in turn, and 17 of those calls timed out. No condition
counted them, since they were applied later. Now only the front job is spared, and the scenario requires a verdict for every call.

The simulation stops the preparers in the midst of an overload, and requires an answer to every call. It catches the old behaviour as a planted bug.
