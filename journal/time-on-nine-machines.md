# Where the time goes on nine machines: 0.7.0 against 0.6.0

## The question

One 32-core machine carries nine nodes to about 30,000 `checkout` a second, with no network between them. So it cannot say:

1. At 20,000 and 60,000 a second, which stages hold a payment, how far is each from its limit, and what do the machines do meanwhile?
2. Where does each build stop, and what binds there?
3. Do stock clients, which estimate every payment, now reach 20,000 a second?
4. What does an overload leave of the best rate, and how soon is p99 back?

The smallest cluster that answers is the nine-machine test: nine machines of 8 vCPUs, and one for the load. A second one for the load stands by, since other tenants can take half of a machine.

## The method

Nine shared 8-vCPU AMD EPYC machines are joined by a tunnel that uses their cores. The state is 10.75 GB with 750,000 wallets, against a 520 MB cache and `io2`.
**The customer's full 400 GB does not fit:** each machine has 24 GB of disk free. Both builds are optimised without LTO. 0.6.0 is 53e70ede. One generator, of 0.7.0, loads both and checks every answer against the model, with a new seed for each run.

```sh
forewarn bench --workload checkout --size 10400MB --wallets 750000 --endpoints $URLS --model model --balanced --budget --sampler-port 8599 \
    --fill-cache 40000 --rate 20000 --seconds 15 --then checkout:60000,checkout:80000,checkout:100000
```

**The limit** is [the benchmark's](../docs/benchmark.md#where-the-time-goes): four round trips at the quickest measured, three reads, a write and a sync, 0.3 ms of signatures and a block of 1 ms. Those of CPU are [reasoned](../docs/performance.md#cpu-against-its-floor).
Of eight followers the one at 90% is the last, so the table has the median one and the last. Times are in ms.

## The first answer, at 505a2213

One run of each build, with steps of 15 s and the same leader. No answer was wrong.

| | 0.6.0 at 20,000 | 0.7.0 | 0.6.0 at 60,000 | 0.7.0 | 0.6.0 at 80,000 | 0.7.0 | Limit |
|---|---|---|---|---|---|---|---|
| Receipts a second | 19,994 | 19,917 | 59,824 | 59,738 | 69,029 | 75,871 | |
| **At the client: p50 / p99 of those receipted** | **27 / 42** | **23 / 32** | **64 / 135** | **48 / 90** | **195 / 1,805** | **195 / 752** | 7.7 |
| At the nodes: p50 / p90 / p99 | 25 / 30 / 48 | 20 / 28 / 30 | 60 / 81 / 134 | 42 / 60 / 80 | 185 / 250 / 2,172 | 191 / 337 / 883 | 6.7 |
| *Mean, by stage:* the gateway, to its outbox's end | 1.0 | 0.8 | 2.6 | 1.4 | 3.6 | 3.1 | 0.0 |
| Waiting for the hint | 7.1 | 5.9 | 14.4 | 11.2 | 43.2 | 34.5 | 1.5 |
| The leader's queue, preparing and executing | 2.0 | 1.0 | 4.8 | 4.6 | 53.4 | 56.6 | 0.3 |
| The open block, and sealing | 2.7 | 2.2 | 7.9 | 4.3 | 14.2 | 15.4 | 1.0 |
| To the last checker, and its vote's way back | 3.3 | 2.5 | 8.1 | 6.1 | 15.1 | 20.6 | 1.0 |
| That one checks, and earlier blocks pass | 2.2 | 1.8 | 9.9 | 5.4 | 24.6 | 26.9 | 0.0 |
| The pass commits | 3.7 | 3.6 | 8.1 | 6.8 | 20.1 | 20.7 | 2.0 |
| Hops between nodes, and answering | 2.3 | 2.1 | 4.2 | 3.3 | 64.3 | 24.1 | 1.0 |
| Outside the nodes | 3.9 | 3.6 | 7.9 | 6.6 | - | - | 1.0 |
| *By follower, the median one; the last:* a payment's whole time | 23.1; 27.2 | 20.2; 20.8 | 57.5; 94.4 | 43.0; 49.0 | 173.9; 885.1 | 173.0; 390.9 | |
| Its gateway | 0.9; 1.2 | 0.8; 0.8 | 2.5; 3.8 | 1.4; 3.2 | 3.8; 4.4 | 3.0; 3.6 | |
| Its hint | 6.6; 8.7 | 6.2; 6.8 | 14.6; 25.4 | 11.4; 36.5 | 53.1; 67.4 | 36.0; 59.5 | |
| Answering | 0.2; 0.5 | 0.3; 0.3 | 1.1; 3.9 | 0.9; 1.3 | 3.2; 5.9 | 2.5; 6.6 | |
| After a block's first answer: half of the followers; the last | 0.5; 3.8 | 0.5; 2.8 | 1.3; 8.0 | 1.2; 6.1 | 3.2; 512.2 | 3.4; 212.4 | |
| *% of a machine computing, sending, in the tunnel, on disk, stolen,* **idle**: the leader | 18, 7, 9, 1, 0, **64** | 21, 9, 12, 1, 0, **58** | 47, 7, 10, 1, 0, **36** | 45, 8, 12, 1, 0, **33** | 64, 7, 14, 1, 0, **14** | 65, 8, 15, 0, 1, **12** | |
| The followers' medians | 23, 3, 3, 1, 3, **66** | 23, 3, 3, 1, 2, **65** | 50, 5, 5, 1, 2, **36** | 48, 5, 5, 1, 3, **36** | 64, 5, 6, 1, 3, **21** | 64, 5, 5, 1, 1, **20** | |
| The follower that lost most | 24, 4, 5, 1, 23, **43** | 8, 3, 5, 2, 13, **68** | 26, 4, 4, 1, 24, **40** | 21, 5, 5, 2, 20, **47** | 33, 4, 3, 1, 27, **32** | 59, 6, 4, 1, 12, **18** | |
| The generator | 4, 1, 4, 0, 0, **90** | 5, 1, 5, 0, 1, **88** | 8, 2, 11, 0, 0, **79** | 9, 3, 12, 0, 2, **75** | 10, 3, 13, 0, 1, **72** | 11, 3, 13, 0, 9, **63** | |
| % of `io2`'s capacity in use: the leader; the median follower | 2; 12 | 2; 12 | 11; 43 | 6; 41 | 43; 61 | 35; 63 | |
| *µs a payment:* the leader; its preparers; its executor | 94; 25; 10.9 | 107; 34; 12.1 | 67; 26; 7.5 | 67; 26; 7.1 | 79; 35; 9.3 | 73; 33; 8.3 | 23; 13; 3.5 |
| A follower; its hinters; its checks; its applier | 96; 22; 12; 11.9 | 94; 23; 11; 10.9 | 68; 19; 12; 7.9 | 65; 19; 11; 7.7 | 72; 21; 15; 7.4 | 70; 22; 16; 6.1 | 15 |
| *The last:* % of hints that were late | 0.1 | 0.0 | 4.0 | 2.2 | 16.3 | 12.5 | |
| % of the wait for votes in which a stand-in was last; the follower that most often was | 2; 49 | 1; 24 | 17; 36 | 7; 30 | 35; 19 | 60; 16 | |
| The slowest 1%'s ms: joining its block; its block; its own answer | 17; 22; 7 | 10; 19; 5 | 78; 55; 25 | 50; 42; 15 | 58; 146; 1,764 | 24; 154; 605 | |
| % of them through one follower; what it lost in their worst second | 67; 25 | 38; 14 | 39; 16 | 39; 1 | 92; 2 | 99; 14 | |

Offered 100,000, 0.6.0 gave 61,900 receipts a second and 0.7.0 gave 70,600. One follower lost 23-29% of its machine in the old run, and the worst lost 10-20% in the new, so part of the gap may be the machines'.

An earlier pair of 60 s steps does not compare, since each had another leader, and 0.7.0 was the worse: p99 78 against 76 at 20,000, and 5% refused against none at 60,000.
With `--client viem`, 0.6.0 carried 5,500 a second. 0.7.0 had p99 86 at 8,000, and 4,500 at 20,000.
