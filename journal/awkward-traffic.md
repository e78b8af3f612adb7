# Checks for awkward traffic, and for "success means committed"

## The problem

0.2.0 passed its own scenarios, and a dozen outside scripts showed it refusing, stalling or misleading clients. None of their
traffic could be made by `forewarn bench`, so no fix could be timed on nine machines or checked against the model. These checks were
written beside the new pipeline, without reading it.

## Flags and rows, not a program for each case

Each case turned out to be ordinary traffic, a second stream, and one or two habits of that stream's senders: one wallet, a far nonce, a
late first nonce, a fixed delay before resending. Those became flags, and a scenario's run became a row of flags and conditions
(`scenario/neighbours.rs`). Three things needed real code.

- **A client with few connections can deadlock itself.** In a queue that is first in, first out, a refused nonce would go behind thousands of later
  ones, which would hold every connection for 5 s. This was reasoned, not seen. Payments that fill a gap go first, and `--queue` makes the excess unsent before it takes
  a nonce. Otherwise the run would time the generator.
- **A cut is not a pause.** `SIGSTOP` needs no proxies, but a stopped follower takes no payments, and what it has taken is the trouble when it
  returns. So `--outage cut` uses the fault run's proxies, and pays their CPU. The return is found by asking the nodes, not from the
  moment of healing, so the same figures come from a fault done by hand to other machines.
- **Two streams that share a total** must share one model. A workload may now be a method of another's contract.

Each payment's own latency is measured on a sample that goes one to a request (`--alone`). Inferring it from the first reply that names its
block would cost nothing, but every such reply has itself waited for its batch. The sample is not the default, so that older figures compare.

## Do they catch 0.2.0?

Five nodes on one machine that others kept busy, 200 MB of state, 3 s for each phase. Latencies are therefore only a guide. Every run ended with no wrong answer,
and passed `replay`.

| Run | 0.2.0 |
|---|---|
| `disorder`: one WebSocket | 3,996 of 4,000 fail with `nonce too high`, and other payments wait 8 s |
| `disorder`: four HTTP connections | Holds |
| `disorder`: a refusal in the batch | The rest fail after 5 s |
| `bank`, 600 ms | 1,277 of 2,985 still refused, 2 to 5 s after the overload |
| `flood` | 6,968 of 59,720 other payments refused. With a far nonce, their p99 is 1.2 s |
| `neighbours`: early nonces; authorizations; serial; a second each | p99 2.2 s; 12-28% refused; 44% refused or lost; p99 204 ms |
| `generous`: at the cap; beside costly calls | 497 and 1,249 refused; 2,946 of 8,928 refused in 9 s |
| `slow`: hot state, block number | Applied only once the traffic ended |
| `memory`: cold code | Cache + 1,970 MiB |
| `outage`: cut; restart | Shut out for 2.9 s, and p99 never back; p99 back in 4.8 s |

Two first drafts passed on 0.2.0, and so were wrong. A gas limit at the cap was refused only in the warm-up, which no condition read: now
any error in the run counts. And 300 costly calls a second needed over 3 s to fill their queue: the run now sends 600.

## Judging a success

The promise is worded by what a node knows, which the record cannot see. The judge uses bounds that hold whatever the node did. A block
was made no sooner than the latest first sending of any transaction in it or before it. A call reached its node before it was answered. So
calls that were answered within 2 s of that bound are surely inside the window, and at most one may succeed. Under load the bound is
within a few milliseconds of the truth.

"Exactly one if nothing fails" is judged when every call had a success or a duplicate within a second, and no fault was within 3 s.
A duplicate more than 3 s after its node served the block is wrong too, unless that node had started again.

With no faults, 0.2.0 broke the promise in 324 of 4,837 checks. The new pipeline broke it in none of 12,929, and in none of 13,642 under 13 faults.
