# Earlier figures

The manual's performance page as it stood before the last runs of 0.5.0. It has figures of 0.2.0 to 0.4.0, and "0.5.0" here is an early build. [The present page](../docs/performance.md) replaces it.

[The benchmark](../docs/benchmark.md) says how each figure is taken. Settings are the defaults, a figure is one run, and times are in milliseconds. **Bold is a missed target.**
No checked run gave a wrong answer. Each case has its latest figure, and each section names the version that gave it.

## Independent workloads

A tester, which was a model, ran 0.4.0 with contracts and a load generator of its own, for which nothing was tuned. They are not in the source, so these rows have no command.
Nine shared 8-vCPU AMD EPYC machines and one for the load were 2 ms apart. The state took 5 to 6 GB, with a 400 MB cache and the disk `io2`.

| Traffic | A second | Seconds | p50 / p99 | Blocks audited by the end |
|---|---|---|---|---|
| A contract payment with 3 to 5 cold reads | 20,000; 40,000 | 30 | 18 / 33; 28 / 48 | All |
| | 60,000 | 120 | 39 / 99 | **92%** |
| | 70,000 | 15 | 38 / 61 | **68%** |
| | 80,000 | 15 | **69% got receipts** | |
| Six kinds, mixed | 20,000; 40,000 | 15 | 21 / 49; 27 / 54 | All |
| A published stablecoin, mostly through 64 relayers | 60,000; 80,000 | 15 | 29 / 54; 46 / 76 | All; **82%** |
| | 100,000 | 15 | **32% got receipts** | |
| Published swaps | 40,000; 60,000 | 12 | 22 / 37; 53 / **184** | All |
| ERC-4337 bundles of 3.3 payments | 3,000; 6,000 | 10 | 17 / 32; 37 / **105** | All |

Across three sites 30 ms apart, p50 / p99 was 73 / 106 at 20,000 a second, and 88 / 172 at 60,000. Cutting off the leader's site at 30,000 paused payments for 0.36 s.

## Nine machines

Nine shared 8-vCPU AMD EPYC virtual machines and a tenth for the load, 1 to 3 ms apart through a tunnel that takes over a core of the leader in a burst. The state is 10 GB, the cache 500 MB and the disk `io2`.
[These commands](../docs/benchmark.md#nine-machines) set it up, and `L` stands for their `$LOAD`. One leader's speed moves by 15% between runs.

### Rates

The target is p99 within 100 with none refused, for 60 s. These steps were shorter. Both versions ran on the same machines, of which two were slower than the rest, with `--holding mix,pay`.
0.5.0 checks every result before its receipt, and 0.4.0 does not. Cells are p50 / p99, or the receipts a second where some were refused.

```sh
L --workload checkout --fill-cache 40000 --rate 20000 --seconds 15 --then checkout:40000,checkout:60000,checkout:80000,checkout:100000 --budget
L --workload mix --warm-up 15 --rate 40000 --seconds 10 --then bulk:40000,auction:40000,mix:60000,pay:120000,transfer:160000,mix:80000,pay:160000 --budget
```

| Workload | Offered a second | 0.5.0 | 0.4.0 |
|---|---|---|---|
| `checkout` | 20,000 | 29 / 69 | 23 / 43 |
| | 40,000 | 44 / **107** | 34 / 66 |
| | 60,000 | 52 / **134** | 47 / 85 |
| | 80,000 | 74 / **159** | **71,700** |
| | 100,000 | **67,400** | **64,200** |
| `mix` | 40,000 | 49 / **176** | 38 / **128** |
| | 60,000 | 73 / **313** | 40 / **100.4** |
| | 80,000 | **64,100** | 64 / **177** |
| `pay` | 120,000 | 75 / **118** | 52 / 97 |
| | 160,000 | **119,800** | **113,500** |
| `transfer` | 160,000 | 67 / **118** | 46 / 94 |
| `auction` | 40,000 | 46 / 71 | 39 / **104** |
| `bulk` | 40,000 | 60 / **245** | 59 / **162** |

**Checks add more than their target of 15 ms to p99.** Every block waits for its slowest share, and then for a second round of replication. In `mix` and `bulk` that share is often a costly call's or a stand-in's.
At 80,000 `checkout` a second the leader took **53 µs** a payment, and its executor 6.0. In overload they took **79** and **10.5**. A node's peak memory was 1.3 to 1.5 GiB.

With one follower starved at 40,000 a second, the others' p99 was 86. With one killed it was 79, and with one frozen for 6 s, **167**.

`bundles` and `ticks` last ran on 0.3.0, at 20,000 a second for 60 s: 34 / 78 and 18 / 29.

### Beside 20,000 payments a second

These are of 0.5.0, on another set of machines.

| Case | Measured |
|---|---|
| An upgrade, going back, a second upgrade and `finalize-upgrade`, under `mix` through HAProxy | None refused. The longest pause was 297, and p99 343 |
| `--statements 2000`, with 9 transfers in a page on average | Pages 26 / 43; payments' p99 36 |
| `--subscribers 16000` | Events' p99 was 11 after their blocks; payments' 59 |
| An emptied follower, with the default `copy_rate` | It copied 152 MB/s. **0.1% of payments were refused,** in one stall |

### Figures of 0.3.0

The rest of this section is of 0.3.0, on two sets of machines. The *slow* set's leader takes about 1.4 times the CPU of the *quick* set's.

### The everyday 20,000 a second

`L --workload checkout --fill-cache 45000 --rate 20000 --seconds 60 --then bulk:20000,banks:20000,auction:20000,mix:20000`, on the slow set. None was refused, and `replay` passed on all 7.6 million transactions.

| `checkout` | `bulk` | `banks` | `auction` | `mix` |
|---|---|---|---|---|
| 23 / 47 | 37 / **106** | 21 / 64 | 48 / **126** | 25 / 76 |

`checkout` misses its own targets of **p50 18 and p99 30**. The table below shows where the time goes. A merge ran during `auction`.

### Contracts that came after the tuning

Each ran for 10 s on the quick set, with `--size 4GB --wallets 300000 --holding clearing,vesting,pay` and a 200 MB cache.

| Workload | Measured |
|---|---|
| `clearing`, in orders | 31 / 61 at 20,000; p99 111 at 30,000 |
| `vesting` | 35 / 73 at 45,000 |

**`vesting` misses its target of 90,000.** The code was tuned for it afterwards, so it does not count as unseen.

### Other settings

All are `checkout`.

| | Set | Target | Measured |
|---|---|---|---|
| `--programs false`, 60 s | Slow | 20,000 | 26 / 52 |
| `--disk none`, the real disks, 60 s | Slow | 40,000 | 38 / **109** |
| `--warming self`, 7 s, with thin LTO | Quick | `hints` 1.5 times ahead | At most 40,500 a second, against 66,000 or more |
| `--starve` at 60,000, in the chain's second minute | Quick | The others' p99 within 1.2 times its calm value | **3.6% refused.** The starved follower failed `/health` within 2 s |
| The same for 15 s on a new chain, with thin LTO | Quick | | 108 against 95 |
| `bulk` at 40,000, the same way | Quick | The others' p99 100 | **124**, against 127 when calm |

**A burst does not hold for much over a minute.** In the second, the leader's own reads rose from 0.45 a payment to 2.2, and were 4.3 after the follower was fed again. The likely cause, a fall in usable witnesses, is fixed in 0.4.0, which has not had this run.

These have not been run on 0.3.0 or later: the tenth minute of a burst, a soak, one call in each request with look-ups, four congested followers, and a leader at half speed on separate machines.

### Overload and hard traffic

`L --scenario NAME`, on the slow set, with phases of 6-15 s on a new chain. Rows marked * are from builds without LTO, shortly before this one.

| Scenario | Must | Measured |
|---|---|---|
| `overload`: `checkout` and `banks` at 130,000, `auction` at 84,000 | 90% of the best rate | 46,400, 49,400 and 31,300 a second. **Not shown:** this set's best rates were not searched |
| | Refusals within 100; at most 10% of reads wasted; normal after a second | 58, 90 and 29; 5%, **18%** and 4%; p99 60, 57 and 40 |
| `overload`: `bulk` at 100,000 * | The same | 49,400 a second; 39; 7%; p99 68 |
| The same over 64 connections; over one WebSocket * | 90% of that | **27,800; 21,600**, whose refusals took 2 s |
| `bank`, resending after 100 ms, 600 ms and, over WebSockets, 3 s * | Served within 1,000 | 105, **1,440** and **2,590** |
| The same after 3 s over HTTP * | The same | **It does not catch up:** calls that wait for its next nonce fill its connections |
| `flood`, in order and with a far nonce, from a sender that keeps at most 8,000 unsent | Others' p99 100 on every follower | 84 and 100 in all, but **108 and 114** on the worst |
| `neighbours`: early nonces, authorizations unfunded and funded, serial, a second each | Others' p99 100 | 46, 56, **126**, 89 and 60 |
| `costly` * | The same | 45-88 |
| `generous` * | The same, and no error | 61, 60 and 25 |
| `disorder` * | Each turn within 1,000 | 173, 331 and 134 |
| `slow`: hot state, block number * | Applied within 2,000 | 435; 147, and **2,506** when it came 7 s after another |
| `leadership`, `changes` * | No election | None |
| `outage`: four followers return at 40,000 * | Served within 1,000; p99 back in 3 s | 11-34; **3.2, 3.5 and 4.6 s** |
| `outage`: every node restarts * | The same | 0; 2.2 and 2.9 s |
| The leader is cut off at 45,000; at 60,000 * | A pause under 0.5 s, none refused, p99 back in 3 s | 0.4 s. The next refused none, and p99 was back in 1.1 and 2.1 s. **One that carried only 50,000 refused throughout** |

[Floods and overload](#floods-and-overload) has harder runs on one machine.

### Where the time goes

A `checkout`'s mean ms by [stage](../docs/metrics.md#stages): at 20,000 a second on the slow set, and at 60,000 on the quick one. The floors are reasoned, for this network and disk.

| Stage | 20,000 | 60,000 | Floor | What the floor is |
|---|---|---|---|---|
| Outside the nodes | 4.9 | 9.7 | 3 | A round trip. The rest is the generator, and the wait for a batch |
| Checking, the outbox and the hops | 3.5 | 6.5 | 3 | A round trip |
| Waiting for the hint | 5.6 | 8.4 | 1.5 | Three levels of reads |
| Preparing and executing | 1.9 | 4.9 | 0.3 | A batch of signatures |
| The open block, and sealing | 3.3 | 9.7 | 1 | Blocks of 1 ms |
| Replicating | 4.7 | 9.1 | 4 | A round trip, a write and a sync |
| **Total** | 24 | 48 | 13 | |

### The leader's roofline

µs of the leader's CPU for one `checkout` at 60,000 a second, on the quick set. The floors are reasoned from microbenchmarks with hot caches. Here a miss of the 1 MB L2 cache costs 140-220 ns, and that is most of the distance.

| Stage | Measured | Floor | What the floor is |
|---|---|---|---|
| Preparers | 31.5 | 14 | A batched signature 3, witnesses 4, a program's run 7 |
| Sealers | 12 | 9 | Tries, bloom, compression and encoding 3.5; the lattice hash 5.5 |
| Executor | **10**, against a target of 6 | 3.5 | Concluding a program 2, bookkeeping 1.5 |
| Links | 5 | 3 | About one copy of each block out |
| Applier, store and the rest | 13.5 | 7 | |
| **Total** | 72, and about 20 for the tunnel | 37 | |

## One machine

Nine nodes and the generator share a 32-vCPU machine, so total CPU is the limit.

0.5.0 ran three times, built with thin LTO. Each cell has all three.

```sh
forewarn bench --workload checkout --holding mix --size 2GB --wallets 150000 --rate 20000 --warm-up 4 --seconds 8 --then mix:20000,checkout:30000,checkout:40000,checkout:50000
```

| Case | Measured |
|---|---|
| `checkout` at 20,000: p50 / p99 | 24 / 37, 25 / 39, 28 / 52 |
| `mix` at 20,000 | 25 / **180**, 26 / 78, 28 / **303** |
| `checkout` at 30,000: thousands of receipts a second | **28, 26, 26** |
| `checkout` at 40,000; at 50,000 | **27, 23, 25**; **25, 23, 22** |

`bulk` at 20,000 was last run on 0.4.0, with p99 **435** and **339**, and **1% refused** in a third run.

### Floods and overload

These scenarios need more than the machine has, and **0.4.0 misses them**. No value was wrong.

| `forewarn bench --scenario` | Must | Measured, in each run |
|---|---|---|
| `flood --only uncapped-far-nonce` | None of 200,000 others refused | **13,221, 29,443, 20,315.** On five nodes 0 |
| | Their p99 100 | On five nodes **121** |
| The same flood, in nonce order | None refused | **20,406 to 38,819** |
| `bank --only after-3s-http` | Its 5,000 payments served within 1,000 after the overload | **5,098 and 4,868** had no receipt |
| | None of 100,000 others refused, 4 to 9 s after it | **80,820, 49,470, 12,709**, on a busy host |

Transfers with 3 million gas beside costly calls are never refused, but **their p99 has been anything from 37 to 1,200**. The cause is not known.

## Hints that go wrong, and memory

`forewarn bench --scenario NAME --endpoints URLS` on nine 8-vCPU machines, without LTO, one run each. The hints' scenarios have their own state of 0.8 GB and cache of 41 MB.
`replay` passed after the `checkout` flood and after `memory`, and was not run after the others.

| Scenario | Must | Measured |
|---|---|---|
| `saturated`: `heavy`, `checkout` | 90% of the ceiling | 99%, 96% |
| | Accepted p99 250; refusals in 100 | 132, **320**; 26, **114** |
| The same at 25,000 `checkout` a second on 10 GB, in a later build | | 222; 12 |
| `eviction`: `pay`, under flood | 58,800 a second | 59,553, at p99 69 |
| | The hot set's hit rate within a point of its rate without hints | 98.0, against 97.8 |
| | And of `self`'s | **102.0.** Witness sums take part of the cache |
| `hint-faults`: `checkout`, steady, from all followers | 90% of `self`'s 9,473 a second | Missing 9,156; forged 9,491; wrong 22,344; flood 23,032 |
| The same with `heavy` and no programs | 90% of `self`'s 10,428 | Flood 18,518 |
| `memory`: `overload` and then `cold-code`, with 10 GB of state and a 500 MB cache | 1,500 MiB, under a cgroup of that size | The leader 1,325, and followers 1,372-1,374. None was killed |
| | Other payments' p99 100 beside `cold-code` | 45 |

These are from four or five nodes on one 32-vCPU machine whose load average was 55-400. `replay` and `verify` passed after every run.

| Scenario | Must | Measured |
|---|---|---|
| `lagging`: `hot` and `checkout`, 1,000 blocks back on all followers | At most 10% of reads wasted; trusted again in 3 s | At most 0.2%; under 1 s |
| `saturated`: `heavy`, `checkout` | Memory within 10% | **Just over 10%**, and 9.4% |
| `hot`, `hot-chain` at 20,000 | p99 100, for other traffic too | 33 and 48; other traffic 29 |
| `short-hints` | p99 100 | 19 |
| `nonce-run` | 5,000 a second | 17,285 in the slowest run |
| `greedy`: `wide`, `deep`, `unfunded` | Others' p99 100; all finish | 23, 23, 49; all got their verdict |
| `memory`: logs, calls and reads | Cache + 1,024 MiB | Cache + 573-897 |

The hit rate is all hits over the uses of hot keys, so hits on other keys can take it past 100. Memory is the peak resident size.

## Misses of 0.2.0 that have not been run again

No later run replaces these, so take them to stand. The first two are from nine machines whose hosts were busy, with loads near their limit. The others are
from five nodes without LTO, on one 32-vCPU machine whose load average was 55-400.

| Case | Load | Measured on 0.2.0 |
|---|---|---|
| The leader's power is cut | `checkout`, 40,000 | A gap of 0.33 s, and **51,595 refused** in one run. In another none until the old leader returned, and then **20,688**; p99 was 112-292 before, 862 at worst and 174 after 5 s |
| Four followers are cut off in silence | `mix`, 20,000; 35,000 | A gap of **60; 170**, against a target of 50 |
| `eviction` | `checkout`, 60,000 | **20,000-42,000 a second.** The hot set's hit rate was 102.0 with honest hints and 101.7 under flood, against 102.3 without |
| After an overload | `mix`, 160,000 | **Still refusing 5 s later.** So was `bulk`, which has since [recovered in time from 100,000](#overload-and-hard-traffic) |

## How cost grows

With a shared archive, 8.9 times the history took 1.02 times a node's disk. A start took 1.09 times the CPU and 1.18 times the bytes, and a rejoin 1.06 times the bytes.
That is `cargo bench -p forewarn --bench history_cost`, on chains of 35,000 and 314,000 payments. With `-- copying` and no limit on the rate, a new node copied state at **433 MB/s** and history at **284**, against a target of 500.

With no archive, a `checkout` adds about 0.9 KB to each node's disk, and a `pay` 0.4-0.5 KB. Each API method's time is in [the API's page](../docs/api-timings.md). The
rest is worked out, not run, for 1.5 billion slots and a year of `pay` at 20,000 a second:

| | Each node |
|---|---|
| State | 71-84 GB, and as much again while the genesis is rewritten |
| Log and index | 0.67 TB a day; 245 TB a year |
| Memory | 69 MB of index. Filters and buffers stay within a third of the cache, whatever the history |
| Network | The leader sends about one copy of each block. With `checkout` it receives 59 MB/s of witnesses |
| What degrades | Looking up an unknown hash costs up to 3 reads, and 5 while its largest summary is merged. With only 1 GiB of cache, merges rewrite the state several times an hour |

## The eighth set of nine machines

These are of dcfdccf3, by the present page's commands.

| Workload | Target rate | Offered a second | 0.5.0 | 0.4.0 |
|---|---|---|---|---|
| `checkout` | 100,000 | 20,000 | 29 / 51 | 29 / 61 |
| | | 40,000 | 40 / 69 | 40 / 90 |
| | | 60,000 | 67 / **179** | 80 / **184** |
| | | 80,000 | **60,000** | **56,000** |
| | | 100,000 | **59,200** | **59,400** |
| | | 140,000 | 61,200 | 52,200 |
| `mix` | 80,000 | 40,000 | 65 / **196** | 86 / **255** |
| | | 60,000 | 70 / **159** | **54,100** |
| | | 80,000 | **55,200** | **44,900** |
| `pay` | 160,000 | 120,000 | **102,300** | **81,700** |
| | | 160,000 | **93,900** | **64,100** |
| `transfer` | 200,000 | 160,000 | 52 / 99 | **112,600** |
| | | 200,000 | **193,400** | **112,700** |
| `bundles`, in operations | 35,000 | 20,000 | 49 / **173** | 50 / **217** |
| | | 35,000 | 72 / **246** | **34,400** |
| `bulk` | 40,000 | 40,000 | 78 / **220** | 88 / **497** |
| `auction` | 40,000 | 40,000 | 85 / **211** | 52 / **104** |
