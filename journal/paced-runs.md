# Runs of nonces are paced, not refused

## The problem

64 relayers with 1,600 HTTP connections offered a quarter more than the cluster could carry, and it fell from 80,000 a second to 31,000. Nobody knew how much of that was the clients'.

**The ledger starts it.** A fixed pool cannot overload anything: it holds a third of a second's work, and waits. But a queue that stood for over 0.1 s spent the leader's credit, and the leader then refused.
A refusal leaves a gap. The client's later nonces take its connections and wait there, the missing one finds none, and the leader idles until those calls fail after 5 s.

`pipeline/tests/pipeline/relayers.rs` has such a client on the made-up clock. It is offered twice the capacity, in batches of 16, and resends after 20 ms, doubled each time. This is the share of the capacity that it got in its last 2.5 s of ten.

| The pool holds | 4 senders, before | 16, before | Both, after |
|---|---|---|---|
| 0.16 s of work | 1.00 | 1.00 | Not run |
| 0.32 s | 0.01 | 0.00 | 1.00 |
| 0.64 s | 0.03 | 0.00 | Not run |
| 1.6 s | Not run | Not run | 1.00 |
| 3.2 s | 0.04 | 0.11 | Not run: it is over the bound |

A client that resent at once got 0.7 to 1.0 before, for up to 400 refusals a payment. `bench` is nearer to that one, which is probably why its own scenarios hid the fall.

## Options

| Option | Verdict |
|---|---|
| Refuse every nonce above a refused one, so that none waits | Reasoned. It is [0.2.0's memory of refusals](windows.md), under which a bank was refused for ever |
| A higher limit for everybody | Reasoned. Single payments would wait for seconds in any overload, and their hints would go stale |
| A limit on the age of a sender's first job | Reasoned. A stall of the cluster would pass it, and a pool's size does not change in a stall |
| **Park what is beyond the limit, up to 2 s of work or 76 MiB, and let it back at a pace** | Chosen. Nothing is hinted or prepared for a parked job |

A sender may have jobs in the backlog while its wait is under 75 ms. Each sender's first payment counts four times in that, so runs give way to single payments. That also mends [the flood's share](bugs/T5-scenarios-eased.md).
Once the room is used up, or a single payment is refused, senders have shown that waiting does not slow them. Nothing more is then paced beyond the limit until refusals have ended.

## Each part by itself

On the made-up clock, with that part alone switched off.

| Without | Result |
|---|---|
| Waiting beyond the limit | The pools above still get 1.00, on the credit alone. Once another sender's refusals have spent that, 5,954 calls are refused, where at most that sender's 101 may be |
| Parking a run that is in time but beyond its pace | Beside a flood, 862 of 11,200 other payments are refused, not none |
| The weight of first payments | Their slowest takes 82 ms, not 43 |
| Going by the best recent rate, and not by the assumed capacity | It takes 117 ms |
| The end of pacing once the room is used up | With no pool, the slowest receipt takes 5.2 s, not under 3 |
| Keeping the credit while the backlog is runs | After a stall of 2 s, a newcomer is refused, which ends the pacing of all |
| Counting nonces within 256 as on their way | A run whose last nonce comes second is refused |

## On real processes

Four nodes, on 32 cores whose load average was 120-200, so the rates say little and the refusals more. The builds ran in turn, and the second lacks the part about the credit. No answer was wrong.

```sh
forewarn bench --workload remit --size 200MB --wallets 30000 --nodes 4 --disk gp3 --warming self --leader-cores 2 --rate 1500 --warm-up 8 --seconds 3 \
    --overload --capacity 12000 --burst-seconds 20 --connections 300 --queue 4000
```

| | Receipts a second | Refused |
|---|---|---|
| Before | 3,934; 6,775 | 13,988; 13,094 |
| After | 6,167; 11,244 | 0; 0 |

## Wrong guesses

- **The first version passed the model, and still refused on real nodes:** 483 to 5,162 in four runs of five. I blamed the credit, and wrote a test of a stuttering leader, which passed unfixed. A log of first refusals showed the cause.
  A run counted as unbroken only if half of its earlier nonces had come, and a small sender's requests overtake each other by more. The credit then proved to be a second cause, in a long stall.
- **Counting only a sender's own paced work.** Eight senders then had 0.4 s each, and none was ever beyond the limit.
- **Letting 75 ms of a refused sender's arrears back at once.** The backlog was then full, so its new nonces were refused: 606 of a bank's. It gets 25 ms, as before.

## The price, and what is left

- Runs with no pool now wait for up to 3 s at the start of an overload, before refusals begin. They used to be refused after 0.4 s.
- A pool of over 2 s of work or about 45,000 calls, or one that meets an overload of single payments, is refused as before, and may still fall far below the capacity.
- The pace sees only the leader's backlog. Where checks or replication bind, a flood still fills 200 ms of blocks ahead of everybody. Pacing by the time to commit was not built: it needs a quiet cluster to tune.

## The leader's CPU in overload

This was not mended, and is only read from [the fifth run on nine machines](checks-on-nine-machines.md#the-fifth-answer).

- In one run a leader took 88, 93 and 98 µs a payment when offered 80,000, 100,000 and 140,000, always with 5.3 to 5.4 cores, and carried 61,800, 57,300 and 54,600. Of those 10 µs, 3.4 were its own clients' API and signatures, and 2.1 merges.
  The executor and the links, which are all that a refusal passes, took 2.1 more, for 1.3 more refusals a payment. So little is spent on what is refused, and a shorter path for refusals was not built.
- In the other it went from 70 to 102 µs, and every busy thread rose by 30% or more, the applier too. Its peak memory was 4 MiB past the line at which [the allocator turns eager](memory.md). That fits, and has not been tested.
