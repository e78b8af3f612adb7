# After an outage

**Problem.** Under 40,000 `checkout` a second, four followers are cut off for 6 s, or every node is killed. From their return, new payments must be served within a second, and
p99 must be back in 3 s. Both cases took over 2 s and over 4.5 s.

**Method.** Nine 8-vCPU machines with 10 GB of state, a 500 MB cache that was not filled first, and `io2`. Each run had a new chain, and is one run of
`forewarn bench --endpoints URLS --workload checkout --rate 40000 --timeout 30 --series --outage cut` or `restart`, with the fault done from outside. The leader's metrics
were sampled four times a second. The baseline, ee672a0, is a release build. The others lack LTO, which costs about a tenth. The machines' speed moved by half within the hour. The first leader
carried about 55,000 a second.

## Four followers return

| Build | Shut out, ms | p99 back, ms | Refused for load |
|---|---|---|---|
| The baseline | 2,538 | 4,700 | 361,287 |
| **A node that is cut off turns calls away** | 30; 34; 11 | **3,200; 4,600; 3,500** | 46,101; 33,505; 20,131 |

**p99 still misses its 3 s.** In the second run it was 95-133 ms before the fault too. The third had the allocator's variant that is described below.

A node that was cut off kept every call for 10 s. The same senders' later nonces went through other nodes, and about 30,000 were held on the leader, each blocking its batch. So
receipts fell under 1,000 a second during the cut. At the return 120,000 copies came at once, and 49,000 were admitted, many because they filled gaps. The refused ones came
again, up to 200,000 a second. The executor spent a third of its time on refusing and replying, and applied about 30,000 a second for 3 s.

Now a gateway stops forwarding when consensus loses the leader, after 0.3 s, and turns calls away when one has waited 1.5 s. A call with no copy cannot be applied, so that is
a true refusal. Clients go elsewhere, and gaps close during the cut, in which 9,000-13,000 a second get receipts. The price is that a loss of the leader for over 1.8 s now fails
calls that a patient client would have had answered. The round is kept, since a new one would make every later drop an unknown outcome.

| Option | Verdict |
|---|---|
| A node that is behind passes its calls to another follower's API | Built. The leader was the limit: the four caught up in 1.3 s, at 80,000 a second, and one passed on about 2,000 calls. It also needs the repeat window of two nodes to agree. Dropped |
| Size the preparers' share by the leader's calm capacity, and count a held job as work done | No faster: the executor was full |
| Never purge memory eagerly, and remember fewer writes | No faster, for the same reason |
| Turn calls away only when another comes | A pile that came within 1.5 s stayed. It now runs on a timer |
| Serve old copies only from spare capacity | Busy senders' new payments wait behind them, so p99 would take 4-6 s (reasoned) |

**What is left** is the catching up. The leader sends each of the four its own copy of 160,000 payments: 450 MB in 1.5-2.3 s, through a tunnel that uses its cores. Meanwhile it applies
20,000-40,000 a second, and refuses the rest. Followers that kept up could send that instead, or the four could relay it to each other if they were fed in step. Neither was built.

In one run the leader passed the line for [eager purging](memory.md) during this, and sealing took up to 100 ms. A variant that first returns what is free, and is eager only if that gives no room, avoided
it three times out of three. Recovery was no faster, so it was dropped.

**A cut of under 1.8 s still ends in a pile.** If its calls cost several times the leader's guess, it shut out newcomers, until they were [given a share](bugs/H18-pile-after-a-short-cut.md). On one busy machine, 30,000 calls of 0.2 ms
each did so for 2.2-4.1 s, as they did for 3.1 s in the baseline after a longer cut. Admitting a queued job again once its function's guess has doubled changed nothing (2.8 and 3.3 s).

## Every node restarts

| Build, after 12 s of load | Sums ready, s | Shut out, ms | p99 back, ms | Refused for load |
|---|---|---|---|---|
| The baseline | 3.1-4.5 | 2,413 | 4,600 | 104,156 |
| **Both changes below** | 0.03-0.16 | 0; 0 | 2,900; 2,200 | 0; 0 |

The two were not measured apart. The first of those runs also had the second row of the options above, and the other the allocator's variant, which did not come into play.

**The sums.** Without witnesses the leader's disk cannot carry this load. A start hashed every block since the last save on one thread, which took up to 28 s after a long run.

| Option | Verdict |
|---|---|
| Hash the log on four threads, and save twice as often | About 3.5 s at worst, on cores that the start needs (reasoned) |
| Save every few seconds | 128 MiB each time (reasoned) |
| **Keep each block's changes to the sums, at 12 bytes a write** | Kept. [A file](../docs/formats/sums.md#changes) is only a short cut: one that is torn or foreign is passed over for the log |

**The hints.** Clients send all that was refused at once. A follower skipped each hint that would take over 40 ms, although its transaction then waited a second at the leader, which made the reads itself.
The leader now states its backlog, and a hint may take that much longer. After four followers' return, that by itself moved the leader from about 120,000 disk reads a second to 50,000.

## The leader is lost in a burst

It was cut off in silence, and the next one led 0.4 s after the cut was ordered. The heir also has its own clients, an eighth of the load, whose payments have no hints.

| Load | The heir's most in half a second | Refused by the heir | First second with p99 within 100 ms |
|---|---|---|---|
| 45,000 | 62,000, which was all that came | None | After 1.1 s |
| 60,000 | 99,000 | None | After 2.1 s |
| 60,000, on the same machine half an hour before, with an earlier build | 51,000 | For as long as the load lasted | None |

At 60,000 the first leader was overloaded before the cut. So this is a matter of the heir's capacity: a pause leaves 25,000 payments, and working them off in 2.5 s takes 70,000 a second.
The first two runs had the allocator's variant, which spared the heir eager purging once, at 60,000.
