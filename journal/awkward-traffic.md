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

## Six scenarios on nine machines

`forewarn bench --endpoints URLS --scenario NAME --seconds S`, on 10 GB of state with a 500 MB cache and `io2`, in a build without LTO. The phases are short and no cache was filled first. Each figure is one run, in ms.

| Scenario | Build, seconds | Result |
|---|---|---|
| `disorder` | 50b5f98, 6 | The slowest turn took 173, 331 and 134. Refusals behind a gap had p99 19 |
| | 25031d4, 4, two machines lost | 185, 447 and 107; 13 |
| `generous` | 50b5f98, 6 | No error at the cap. p99 61, 60 and 25 |
| `idle` | 50b5f98, 10 | 27 of 27 |
| `costly` | 50b5f98, 6 | The worst follower's p99 was 83, 68 and 45 beside `spin`, and 88, 70 and 47 beside `passkeys`. **17 calls had [no verdict](windows.md#every-wait-ends)** |
| `costly`, `spin` in one request | f5695e0, 6 | Every call had a verdict. **184** while the function was new to the cluster, and 94 once it was known |
| | 25031d4, 6 | 71 while it was new, since it is now [learnt sooner](windows.md#slow-transactions). This was a fresh chain, and the 184 came on a full cache |
| `slow` | f5695e0, 31 | `hot-state` was applied within 435, and `block-number` within **2,506**, and 147 in a second run. The other payments' p99 was 34-41 |
| `leadership`, `changes` | f5695e0, 4 | No election |

The 2,506 most likely came from the short form. That run's first slow transaction came about 7 s after the last of the run before, within the executor's rest, where the promise is for one in 30 s.

**`slow`'s two `longer` runs no longer test what they are named for.** `slowest` checks one signature 2,300 times, and a node now computes that once, so it takes about 60 ms and is applied. A transaction that checks 2,200
different signatures, and reads the block's number, was tried on a five-node devnet. Among payments it was told `transaction takes too long` after 4.3 s, and afterwards it was applied in 0.6 s.

No `replay` found a difference, but none was left to cover a whole chain. It runs each `passkeys` call on plain revm, and a few seconds of them held it for over a minute. Of the chain with `slow` and `changes`, all 47,680 blocks were
covered but the 284 around those calls. The other two chains were replayed to block 28,825 of 37,748, and to 14,103 of 15,873. A run with 300 `passkeys` on one machine passed `replay` and `verify` whole.
