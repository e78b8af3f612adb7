# Where the time goes on nine machines: 0.7.0 against 0.6.0

## The question

One 32-core machine carries nine nodes to about 30,000 `checkout` a second, with no network between them. So it cannot say:

1. At 20,000 and 60,000 a second, which stages hold a payment, how far is each from its limit, and what do the machines do meanwhile?
2. Where does each build stop, and what binds there?
3. Do stock clients, which estimate every payment, now reach 20,000 a second?
4. What does an overload leave of the best rate, and how soon is p99 back?

The smallest cluster that answers is the nine-machine test: nine machines of 8 vCPUs, and one for the load. A second one for the load stands by, since other tenants can take half of a machine.

## The answer

Times are in ms. No answer was wrong, in 43 million receipts. The second set of machines was slower, and lost far more to other tenants.

| 0.7.0 against 0.6.0 | The first set: pair 2, and pair 1 for viem | The second set: three pairs |
|---|---|---|
| p50 at 20,000 | 23 against 27 | 74, 61, 66 against 56, 62, 65 |
| p99 at 20,000 | 32 against 42 | 154, 128, 171 against 140, 186, and 6% refused |
| At 60,000 | 48 / 90 against 64 / 135 | Saturated: 42,500, 40,400, 38,600 a second against 41,700, 37,500, 38,000 |
| Offered 80,000 | 75,900 against 69,000 | |
| Offered 100,000 | 70,600 against 61,900 | 40,600 against 35,100, once |
| Offered 200,000, once | | 33,100 against 20,800. Back at 40,000, 9% not receipted against 92% |
| viem at 8,000 | 50 / 86 against 28% refused | None refused, with p99 180, 538, 5,121, against 29-47% refused |
| viem offered 20,000 | 19,200 with p99 4,533, against 5,100 | 12,400, 7,000, 6,900 against 4,200, 4,700, 3,800 |

- **Stock clients gained, in all four pairs.** But viem is far from 100 ms at 20,000.
- **An overload left 78% of the best rate, against 50%.** The target is 90%. That is one pair, in which 0.6.0 was already refusing before the overload.
- **The shorter wait showed in one pair of 15 s, on the quieter machines.** There 0.6.0's worst follower lost more, 23-24% against 13-20%. On the second set the gain cannot be told from the noise. No step of 60 s at 60,000 had p99 within 100.
- **The highest rate hardly moved,** by 2-10% near saturation, since the leader's CPU did not. At 20,000 on the first set it rose, from 94 to 107 µs, most of it in the preparers. The second set did not repeat that.
- p50 is at best 3 times its limit at 20,000, and 6 times at 60,000.

## The method

Each set is nine shared 8-vCPU AMD EPYC machines and one for the load, joined by a tunnel that uses their cores. The state is 10.75 GB with 750,000 wallets, against a 520 MB cache and `io2`.
**The customer's full 400 GB does not fit:** each machine has 24 GB of disk free. The stores are minutes old.

| | The first set | The second set |
|---|---|---|
| Processor | Family 26, model 2 | Family 25, model 17 |
| 0.7.0 | 505a2213 | dfe9683c |
| 0.6.0 | 53e70ede | 53e70ede |
| Left out of the eleven borrowed | From pair 2 on, a follower that lost half its time | One that lost most while it imported the state |

Both builds are optimised without LTO. Each turn has a new chain from one state, which 0.6.0 imported, and is loaded until the leader's cache stops growing. That was at 73-74% of its setting.
From pair 2 on, both builds begin with the same leader. 0.6.0 ran first, but for pair 2. One generator, of 0.7.0, loads both and checks every answer against the model, with a new seed for each run.

```sh
LOAD="forewarn bench --workload checkout --size 10400MB --wallets 750000 --endpoints $URLS --model model --balanced --budget --sampler-port 8599"
$LOAD --fill-cache 40000 --rate 20000 --seconds 20 --burst 60000 --burst-seconds 60 --then checkout:100000
$LOAD --client viem --rate 8000 --seconds 10 --then checkout:14000,checkout:20000
$LOAD --overload --capacity 100000 --rate 40000 --burst-seconds 15 --seconds 8
```

Those are pair 3's. [Every run](#every-run) has the others' rates and lengths. Pairs 4 and 5 filled the cache at 30,000.

**The limit** is [the benchmark's](../docs/benchmark.md#where-the-time-goes): four round trips at the quickest measured, three reads, a write and a sync, 0.3 ms of signatures and a block of 1 ms.
A usual round trip is two or three times the quickest, so this network does not allow that limit. Those of CPU are [reasoned](../docs/performance.md#cpu-against-its-floor).

Of eight followers the one at 90% is the last, so the tables have the median one and the last. A machine's shares are of the whole step. "In the tunnel" is all other programs.
In a saturated step the stages count refused payments' time too, so the hops, which are the remainder, can be negative.

## Where the time goes

### The first set

Pair 2, with steps of 15 s. The column for 80,000 is saturated.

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

### The second set

Steps of 60 s: pair 4 at 20,000, and pair 3 at 60,000, which is saturated. Those are the steps of that length in which both builds kept the same leader.

| | 0.6.0 at 20,000 | 0.7.0 | 0.6.0 at 60,000 | 0.7.0 | Limit |
|---|---|---|---|---|---|
| Receipts a second | 19,986 | 19,992 | 41,701 | 42,503 | |
| **At the client: p50 / p99 of those receipted** | **62 / 186** | **61 / 128** | **232 / 1,810** | **222 / 451** | 8.9 |
| At the nodes: p50 / p90 / p99 | 58 / 99 / 196 | 50 / 74 / 115 | 201 / 403 / 2,133 | 203 / 389 / 491 | 7.6 |
| *Mean, by stage:* the gateway, to its outbox's end | 1.1 | 1.1 | 5.2 | 3.1 | 0.0 |
| Waiting for the hint | 9.7 | 9.8 | 54.3 | 36.7 | 1.5 |
| The leader's queue, preparing and executing | 9.1 | 5.4 | 49.9 | 76.7 | 0.3 |
| The open block, and sealing | 8.3 | 4.6 | 17.2 | 28.1 | 1.0 |
| To the last checker, and its vote's way back | 8.2 | 7.9 | 21.3 | 18.5 | 1.3 |
| That one checks, and earlier blocks pass | 7.6 | 7.2 | 27.0 | 18.4 | 0.0 |
| The pass commits | 15.1 | 11.3 | 30.5 | 36.3 | 2.3 |
| Hops between nodes, and answering | 4.8 | 5.7 | 49.7 | -7.3 | 1.3 |
| Outside the nodes | 7.6 | 11.9 | - | - | 1.3 |
| *By follower, the median one; the last:* a payment's whole time | 62.7; 68.1 | 50.6; 67.6 | 202.2; 1,400.6 | 205.2; 230.7 | |
| Its gateway | 1.1; 1.3 | 1.0; 1.7 | 5.3; 7.5 | 2.9; 4.0 | |
| Its hint | 9.5; 13.6 | 9.0; 17.2 | 66.2; 94.9 | 45.2; 64.8 | |
| Answering | 0.5; 0.8 | 0.6; 1.3 | 4.4; 9.4 | 1.8; 2.8 | |
| After a block's first answer: half of the followers; the last | 1.5; 9.2 | 2.2; 10.6 | 5.9; 482.0 | 5.1; 41.5 | |
| *% of a machine computing, sending, in the tunnel, on disk, stolen,* **idle**: the leader | 33, 11, 9, 1, 24, **21** | 33, 11, 10, 1, 21, **24** | 59, 7, 9, 0, 8, **17** | 55, 7, 8, 0, 16, **13** | |
| The followers' medians | 28, 3, 3, 1, 8, **56** | 27, 4, 3, 1, 14, **50** | 59, 6, 5, 1, 11, **22** | 49, 5, 4, 1, 8, **32** | |
| The follower that lost most | 25, 3, 3, 1, 12, **56** | 19, 3, 4, 1, 32, **40** | 29, 4, 1, 1, 44, **21** | 48, 5, 4, 1, 14, **27** | |
| The generator | 6, 2, 9, 0, 8, **74** | 7, 3, 11, 0, 28, **51** | 11, 3, 11, 0, 27, **47** | 11, 3, 12, 0, 26, **48** | |
| % of `io2`'s capacity in use: the leader; the median follower | 2; 12 | 4; 13 | 29; 39 | 8; 32 | |
| *µs a payment:* the leader; its preparers; its executor | 167; 51; 16.8 | 164; 53; 16.1 | 121; 51; 14.3 | 112; 42; 13.5 | 23; 13; 3.5 |
| A follower; its hinters; its checks; its applier | 119; 29; 19; 17.0 | 120; 29; 21; 15.2 | 100; 26; 18; 13.8 | 94; 28; 15; 10.8 | 15 |
| *The last:* % of hints that were late | 1.3 | 4.1 | 17.3 | 3.3 | |
| % of the wait for votes in which a stand-in was last; the follower that most often was | 9; 24 | 18; 38 | 30; 22 | 21; 24 | |
| The slowest 1%'s ms: joining its block; its block; its own answer | 51; 123; 44 | 42; 71; 28 | 108; 169; 2,084 | 60; 333; 364 | |
| % of them through one follower; what it lost in their worst second | 19; 5 | 33; 20 | 66; 18 | 25; 26 | |

### What they wait for, and why the last were last

- **Below the limit the machines mostly wait:** about 60% idle at 20,000 on the first set, and a third at 60,000. The largest stage there is the hint, at 4 and 7 times its limit. Checks and the pass together take two fifths of the time at the nodes.
- **At the limit the leader's CPU binds.** Its machine is 12-13% idle, with about ten threads waiting for a core. On the first set the followers are close behind: 20% idle, with their disks at 63%.
  Late hints then cost twice. The leader's preparers go from 26 to 33 µs, and a stand-in is the last to vote in 60% of the wait.
- **Below the limit, the last were each follower in turn.** In 0.7.0 none was last in over 38% of the wait for votes. Every block waits for its slowest check, so any machine's stolen time reaches all payments.
  In pair 1 the follower that lost half its time failed `/health`, and was then last in 2% at most.
- **In saturation the slowest 1% wait for one follower that has fallen behind.** On the first set 92% and 99% of them went through one, and their own answer took 1,764 and 605 ms.
- **viem stops while the followers are a third idle.** A fill takes 25 ms at 8,000 on the first set, as long as the payment, and 246 at 20,000. There the generator also sent late, probably for want of connections.
  So its top rates may be partly the generator's or the tunnel's. We did not separate them.

## What went wrong

- **Pair 1's rates do not compare, and 0.7.0 was the worse in it.** 0.6.0's lead moved to a fitter machine after 10 s. 0.7.0's stayed on one that lost 6-12%, and refused 5% at 60,000.
- **A leader that refused payments for a minute handed over only after the load.** That was 0.7.0 in pair 1, to a machine "3.3 times as fast", and 0.6.0 in pair 3. The cause is not known.
- `--balanced` left out the first leader for good, so after a handover it had no clients. That held in pair 1, and was fixed before pair 2.
- We expected the second set to carry 60,000, and kept that rate. So it has no step between 20,000 and saturation, but for the overload's 40,000.
- The overload's 40,000 was about all that the second set carried, so neither build could return to a usual p99. Against 0.6.0 the generator was itself 14 s late.

Not run: ethers, builds with LTO, an aged store, other workloads, and `replay` afterwards.

## Every run

A dash is a quantile that refusals make infinite. The p99 of those receipted follows in brackets. With viem, about 3.6% of the offered payments are declined by their estimates.

### On the first set

| Run | Offered | Seconds | Receipts a second | p50 / p99 | Not receipted | µs: leader; follower | % stolen: leader; median follower; worst; generator |
|---|---|---|---|---|---|---|---|
| 0.6.0, pair 1 | 20,000 | 60, lead moved | 20,033 | 31 / 76 | 0 | 101; 85 | 3; 4; 52; 5 |
| | 60,000 | 60 | 59,869 | 87 / 191 | 0 | 77; 69 | 0; 3; 56; 4 |
| 0.7.0, pair 1 | 20,000 | 60 | 20,013 | 31 / 78 | 0 | 146; 84 | 12; 2; 50; 4 |
| | 60,000 | 60 | 56,954 | 150 / - (326) | 5.1% | 89; 66 | 6; 3; 54; 7 |
| 0.6.0, pair 1, viem | 8,000 | 20 | 5,518 | 2,000 / - (3,509) | 28.5% | 253; 458 | 2; 5; 51; 7 |
| | 20,000 | 20 | 5,143 | - / - (4,936) | 75.1% | 275; 497 | 4; 6; 45; 9 |
| 0.7.0, pair 1, viem | 8,000 | 20 | 7,688 | 50 / 86 | 0 | 241; 281 | 2; 8; 41; 7 |
| | 20,000 | 20 | 19,200 | 702 / 4,533 | 1 | 126; 185 | 1; 4; 43; 4 |
| 0.6.0, pair 2 | 20,000 | 15 | 19,994 | 27 / 42 | 0 | 94; 96 | 0; 3; 23; 0 |
| | 60,000 | 15 | 59,824 | 64 / 135 | 0 | 67; 68 | 0; 2; 24; 0 |
| | 80,000 | 15 | 69,029 | 205 / - (1,805) | 13.2% | 79; 72 | 0; 3; 27; 1 |
| | 100,000 | 15 | 61,930 | 982 / - (1,882) | 38.9% | 85; 80 | 0; 3; 29; 2 |
| 0.7.0, pair 2 | 20,000 | 15 | 19,917 | 23 / 32 | 0 | 107; 94 | 0; 2; 13; 1 |
| | 60,000 | 15 | 59,738 | 48 / 90 | 0 | 67; 65 | 0; 3; 20; 2 |
| | 80,000 | 15 | 75,871 | 197 / - (752) | 4.2% | 73; 70 | 1; 1; 12; 9 |
| | 100,000 | 15 | 70,632 | 214 / - (462) | 30.3% | 77; 72 | 1; 1; 10; 9 |

### On the second set

| Run | Offered | Seconds | Receipts a second | p50 / p99 | Not receipted | µs: leader; follower | % stolen: leader; median follower; worst; generator |
|---|---|---|---|---|---|---|---|
| 0.6.0, pair 3 | 20,000 | 20 | 20,014 | 56 / 140 | 0 | 150; 121 | 14; 11; 32; 26 |
| | 60,000 | 60 | 41,701 | 281 / - (1,810) | 31.1% | 121; 100 | 8; 11; 44; 27 |
| | 100,000 | 20 | 35,059 | - / - (1,438) | 65.9% | 138; 123 | 9; 11; 57; 31 |
| 0.7.0, pair 3 | 20,000 | 20 | 20,008 | 74 / 154 | 0 | 153; 121 | 28; 15; 26; 38 |
| | 60,000 | 60 | 42,503 | 262 / - (451) | 29.1% | 112; 94 | 16; 8; 14; 26 |
| | 100,000 | 20, lead moved | 40,599 | - / - (1,813) | 59.8% | 105; 108 | 3; 8; 20; 19 |
| 0.6.0, pair 3, viem | 8,000 | 10 | 4,394 | 3,118 / - (4,810) | 39.4% | 425; 624 | 28; 23; 32; 21 |
| | 14,000 | 10 | 4,419 | - / - (6,248) | 64.2% | 390; 609 | 34; 14; 51; 29 |
| | 20,000 | 10 | 4,204 | - / - (8,393) | 80.9% | 424; 619 | 27; 16; 30; 30 |
| 0.7.0, pair 3, viem | 8,000 | 10 | 7,746 | 88 / 180 | 0 | 254; 312 | 16; 21; 30; 22 |
| | 14,000 | 10 | 11,170 | 1,655 / 2,655 | 0 | 191; 249 | 8; 16; 35; 16 |
| | 20,000 | 10 | 12,356 | 4,715 / 7,631 | 0 | 189; 230 | 13; 12; 32; 15 |
| 0.6.0, pair 3, overload | 40,000 | 8 | 31,007 | 257 / - (1,081) | 22.5% | 142; 117 | 11; 10; 42; 46 |
| | 200,000 | 15 | 20,789 | - / - (14,566) | 92.2% | 196; 188 | 17; 8; 43; 34 |
| | 40,000 | 1 | 17,234 | - / - (14,948) | 97.5% | | |
| | 40,000 | 8 | 21,029 | - / - (14,955) | 91.9% | 1,240; 536 | 16; 1; 27; 3 |
| 0.7.0, pair 3, overload | 40,000 | 8 | 40,000 | 113 / 779 | 0 | 115; 108 | 4; 10; 35; 25 |
| | 200,000 | 15 | 33,101 | - / - (2,870) | 84.3% | 132; 121 | 12; 14; 29; 36 |
| | 40,000 | 1 | 57,829 | 386 / - (847) | 17.7% | 100; 87 | 0; 10; 22; 35 |
| | 40,000 | 8 | 36,604 | 230 / - (402) | 9.2% | 129; 122 | 15; 13; 28; 34 |
| 0.6.0, pair 4 | 20,000 | 60 | 19,986 | 62 / 186 | 0 | 167; 119 | 24; 8; 12; 8 |
| | 60,000 | 15 | 37,510 | 244 / - (414) | 37.3% | 126; 105 | 16; 4; 12; 11 |
| 0.7.0, pair 4 | 20,000 | 60 | 19,992 | 61 / 128 | 0 | 164; 120 | 21; 14; 32; 28 |
| | 60,000 | 15 | 40,435 | 277 / - (556) | 32.3% | 122; 102 | 9; 14; 39; 8 |
| 0.6.0, pair 4, viem | 8,000 | 8 | 5,032 | 1,980 / - (4,224) | 29.4% | 488; 573 | 12; 10; 25; 3 |
| | 20,000 | 8 | 4,703 | - / - (4,864) | 74.3% | 494; 623 | 15; 10; 39; 4 |
| 0.7.0, pair 4, viem | 8,000 | 8 | 7,598 | 97 / 538 | 0 | 280; 315 | 11; 26; 34; 22 |
| | 20,000 | 8 | 7,006 | 8,760 / 14,329 | 7 | 267; 285 | 11; 15; 25; 41 |
| 0.6.0, pair 5 | 20,000 | 60 | 18,674 | 65 / - (479) | 6.3% | 174; 118 | 25; 8; 35; 8 |
| | 60,000 | 15, lead moved | 37,977 | 1,002 / - (2,642) | 37.7% | 129; 109 | 1; 6; 44; 15 |
| 0.7.0, pair 5 | 20,000 | 60, lead moved | 20,032 | 66 / 171 | 0 | 151; 122 | 3; 14; 57; 45 |
| | 60,000 | 15 | 38,627 | 346 / - (1,670) | 35.6% | 131; 103 | 1; 14; 58; 30 |
| 0.6.0, pair 5, viem | 8,000 | 8 | 3,648 | 4,403 / - (5,378) | 47.5% | 489; 653 | 6; 19; 33; 30 |
| | 20,000 | 8 | 3,770 | - / - (5,978) | 85.6% | 472; 713 | 7; 16; 33; 28 |
| 0.7.0, pair 5, viem | 8,000 | 8 | 6,357 | 420 / 5,121 | 0 | 265; 316 | 4; 19; 56; 41 |
| | 20,000 | 8 | 6,893 | 7,793 / 13,272 | 0 | 264; 273 | 1; 16; 56; 35 |
