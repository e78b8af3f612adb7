# Fault testing on real processes

**Problem.** The simulation runs the real consensus and executor, but not sockets, files, signals, rejoin or the API. We wanted a
judge of the whole product that shares none of its beliefs. It was written from the design and the manual. The API's page did not
exist yet, so the error codes, their wording and the rule that a batch reads one block came from the source of `crates/rpc`. The
rest of the node's code was opened only afterwards, to plant bugs and to diagnose. [promises.md](../docs/promises.md) is the manual.

## Choices

Only the winners were built; the rest is reasoned.

| Question | Chosen | Not chosen |
|---|---|---|
| How to judge | Take the order from the final chain, run it on a model, and compare every answer. One pass | A search for a linearisation, which is exponential and needless when the system publishes its order |
| Sharing a chain with a peak load | 512 wallets and a 30-byte contract that nobody else touches | The benchmark's model, which needs every transaction |
| Partitions | Loopback proxies that hold bytes, and find the caller's socket in `/proc` | Firewall rules or namespaces, which need root and so could not be in the test suite |
| Retries | None below the recorder | The benchmark's client, which silently resends on a stale connection. An unrecorded copy would make "refused, yet applied" a false alarm |

The price of the proxies: a connection's first bytes under a cut wait for a scan of `/proc`, and a dead node accepts and then closes
instead of refusing.

## Runs

Nine nodes on one 32-core machine that had a load average of 70 to 280 from other work. So no pause below is a measure of the
product, and the clients, which wait for answers, got only 150 to 1,100 transactions a second applied. Builds moved during the
runs; the last three rows are at `cd584fa`.

| Seed | Settings | Faults | Applied | Longest pause | Verdict |
|---|---|---|---|---|---|
| 1 | `--rate 2000` | 13 | 21,267 | 4.1 s | Held |
| 2 | `--rate 4000` | 11 | 322,391 | | **Finding 1** |
| 2 | The same | 104 | 204,593 | | **Finding 2** |
| 2 | The same, after both fixes | 104 | 170,752 | 16.6 s | Held |
| 3 | 256 KiB cache, fills delayed 5 ms | 40 | 176,272 | | **Finding 4** |
| 3 | The same, background reads not delayed | 40 | 195,421 | 25.1 s | **Finding 4** |
| 3 | The same, on tmpfs | 52 | 130,416 | 13.2 s | Held |
| 4 | 1 MiB cache, `wrong` hints, every block audited | 52 | 138,052 | 9.5 s | Held |
| 11 | 512 KiB cache, fills delayed, every block audited, tmpfs, `missing` hints | 13 | 20,492 | 7.0 s | Two paused nodes got a SIGHUP |
| 12-17 | The same with `late`, `lagging`, `flood`, `forged`; warming `self`, `off` | 78 | 95,851 | 19.2 s | Held |
| 11 | As seed 11 above, started under `setsid` | 13 | 21,115 | 4.0 s | Held |
| 5 | `--rate 5000` | 52 | 149,684 | 3.7 s | Held |
| 6 | Only `blackout`, `empty` and `flip`, tmpfs | 30 | 48,534 | 4.0 s | Held |

394 faults were in runs that passed, and 208 in runs that failed. Every failure was of `comes-back`: no run gave a wrong answer.
Nothing in the product sends SIGHUP, and it came about when the launching shell ended; we did not trace it further.

## Findings

1. **A SIGTERM was swallowed.** A node found a flipped bit and began to restart in place. The signal came while it wound down, and
   the new process ran on. Fixed in `d6a55d7`, which was made independently in the same minutes.
2. **A clean stop sometimes ended in SIGABRT**, with no message. A core dump showed a thread in a TLS handshake asking AWS-LC for
   random bytes while the main thread ran exit handlers. The program now ends with `_exit`. Stopping a node 20-90 ms after its
   start aborted 5 of 84 times before, and 0 of 134 after. There is no regression test but the fault run.
3. **A cold start could hang for ever.** Found by the five-node run in the test suite, on seed 1. All nodes were killed before any
   store had flushed, and one was emptied. Donors serve only entries that they have applied, which was none, so the emptied node
   never got a log, and the election that needs every member never ended. Donors now always give the first entry, which cannot
   change. The rejoin tests had missed it because their tiny caches flush early. Every new cluster with a large cache was exposed.
4. **With a 256 KiB cache on a busy disk, catching up took minutes.** A node rolled back to the genesis took 112 s for
   25,000 blocks, against the run's limit of 90. We first blamed `--fill-delay`, which also delayed compaction's reads. Sparing those
   did not cure it. Stacks showed the applier waiting for flushes, and the flusher in `fdatasync`: the write buffer is a share of the
   cache, so it fills every few blocks. Such a node also reported `follower` once it had what was committed at its start,
   which by then was long ago. [Flushes no longer sync](small-store.md), and a node is recovering until its applier is within 32
   entries of the commit. The run, unchanged, then held all three times that it was made: `forewarn bench --faults 52 --seed 3 --cache
   256KiB --devnet=--fill-delay=5ms`, on six vCPUs and the real disk, the second time beside four processes that wrote and synced
   without end. They applied 117,818, 99,022 and 109,736 transactions, fewer than the runs that failed, with longest pauses of
   5.3, 4.4 and 4.2 s.

An idle leader that was just replaced could name an old head, at `pending` too. Fourteen pauses and partitions at 60 transactions
a second did not show it. The simulation did, and [it is closed](load-balancer.md#the-leader-proves-that-it-leads).

## Planted bugs

Each is one run on five nodes, with seed 1.

| Bug | Caught | What it taught |
|---|---|---|
| `no-lease-check` | 2 wrong reads in 24,047 checks | At first the node's own audit withdrew the replica before a client read the bad value. The test turns the audit off |
| `receipt-before-fsync` | 241 of 345 receipts lost, and eight more promises broken | Dropping 200 entries left no chain to judge by; it now drops eight |
| `vote-while-recovering` | 341 of 3,265 receipts lost | It needs five faults in one order, so `amnesia` is scripted. One run of three such faults missed it |
| `serve-while-recovering` | 61 of 460 reads behind | With `roll-back` it also hid faults from the injector, which then took four disks of five |
| `uncommitted-read` | 5 wrong reads in 18,432 checks | |
| `uncommitted-refusal` | 2 answers of "nonce too low" for a transaction that was then applied | Missed at 500 a second, caught at 3,000. A refusal that runs ahead of a block that does commit looks right from outside |

Three of the six left five wrong answers or fewer, so a short run that passes is weak evidence against races like these.

### Which of them the test command runs

A test that misses its bug now and then would fail a sound change. So we counted, over several seeds, on 32 busy cores and on two:

| Bug | Runs that caught it | Fewest wrong answers | In `scripts/test` |
|---|---|---|---|
| `receipt-before-fsync` | 10 of 10 | 20 | Yes |
| `uncommitted-read` | 10 of 10 | 15 | Yes |
| `vote-while-recovering` | 6 of 6 | 17 | Yes |
| `serve-while-recovering`, by `kill` | 2 of 3 | 0 | No |
| The same by `blackout`, where every node waits on an old head for the last to start | 8 of 8 | 13 | Yes |
| `no-lease-check` | 7 of 8; the two runs on two cores had one wrong read and none | 0 | Yes, [with aimed clients](bugs/T4-planted-bugs-left-out.md) |
| `uncommitted-refusal` | 1 of 2 | 0 | The same |

None is deterministic. Each test without aimed clients tries up to eight seeds, and stops at the first catch.

## Tests that failed now and then

One test failed in CI and nowhere else. Looping the process tests six at a time on 32 busy cores, 84 runs, found nothing, and neither
did two cores. Four loops at once on two cores found the rest in minutes. Most were the product's fault:

| Failure | Cause | Fix |
|---|---|---|
| A reopened devnet: "the store is already open" | We first blamed the leader's 2 s wait for a successor. That only set the scene: the folder's lock was dropped while the store stayed open until the process ended | The lock lasts as long as the process. A start waits for a holder that is stopping. The leader gives up once too few links are left to elect |
| A node died of SIGTERM | The signal came between a restart's `exec` and its new handlers: the other half of finding 1 | The signals are blocked and never consumed, so they stay pending across `exec` |
| A rolling restart refused four clients of five | Admission took the recent rate for the capacity. Under light load that allows a backlog of one or so, and a 250 ms pause counted as overload | A short queue is never overload, on the leader or in a gateway |
| A node far behind took the log from the leader | Its search for a donor gave up after 1 s, when it was itself too starved to finish a handshake | It waits 5 s while nobody has answered |
| The log's new property test, in 5 runs of 27 | Opening a segment whose terms go backwards, behind sound checksums, panicked. A minute of fuzzing had missed it | The walk stops at such a record |
| A link test's port was in use | Tests in one program picked ports on one address, and released them before use | An address for each test |
| The executor's property test, once in about 6,000 cases | Its oracle expected a write for a slot that a block changed and changed back | The oracle nets the writes, and compares old values too |
| Replication's tests waited on a deposed leader | They assumed no election | They follow the leader |

## The closing runs on one machine

At `cd3e11f`, `--faults 104 --rate 4000` with seeds 21 and 22, side by side and beside the whole test suite and a 17 GB import. All
twelve promises held in both: 208 faults, and 536,975 transactions applied. After the last two fixes, at `bb8b15f`, seed 23 held through
52 more.

## On separate machines

The closing check, at `cd3e11f`, by a model that wrote none of the code. Nine 8-vCPU virtual machines held 1.6 GB of `pay` state, with
an 80 MiB cache and `io2`. A tenth ran the load and the recorder:

```sh
forewarn bench --endpoints URLS --slots 30000000 --wallets 120000 --other-traffic --rate 35000 --seconds 205 --series
forewarn bench --endpoints URLS --faults 0 --rate 2000 --seconds 212 --record record.jsonl
```

These machines top out near 45,000 a second. A power cut killed the node and dropped its unsynced writes: a file that we appended
to without syncing came back empty every time. It did not tear a 4 KiB block. Four nodes were cut as three and then one,
about a second apart. Each run was made once.

| Run | Faults | Recorded and applied | The load's receipts | Longest pause | Verdict |
|---|---|---|---|---|---|
| 1, 212 s | Power cuts: all nine four times, once 3 s after a start; four nodes three times, twice with the leader; one follower three times | 206,833 | 5.1 M | 5.2 s, with 3-4 s of no power | Held |
| 2, 212 s | Power cuts: the leader three times, four with the leader once. The leader cut off both ways, outward, inward, and with three others; paused for 3 and 0.4 s. An emptied follower. Ten planned moves | 203,939 | 6.8 M | 0.6 s | Held |
| 3, 45 s | No load, and `--rate 60`: five pauses of the leader for 0.5-4 s, and one partition | 2,365 | | 0.5 s | Held |
| 4, 100 s | The leader's machine destroyed, and a new one started with only its settings and keys | 136,804 | 3.4 M | 0.5 s | Held |

The load's own model found no wrong receipt or value. The recorder does not know of starts on other machines, so we added the 59
real ones to the first two records and judged them again: `caught-up-first` held. No node ended by itself or raised an alarm.

`replay` and `verify` found no difference on five nodes: two from run 1 and two from run 2, each pair a former leader and a follower
with the same state root, and the new machine. That is 5.3, 7.0 and 3.5 million transactions. The simulation
passed 10,000 fresh seeds, `SEEDS=7000000..7010000`, with 851,750 faults, in a release build.

| From its start until it served | |
|---|---|
| All nine, after a power cut | 0.7-1.4 s |
| One node | 1.3-2.0 s |
| Four nodes | 1.9-5.6 s |
| The new machine, under load | 45 s |
| The emptied node, with 3.7 GB of state and 40,000 entries, the first 30 s under load | 78 s |

**Near the limit, a failover is more than a pause.** Receipts stopped for 0.3-0.6 s when a leader failed, but the backlog then
drained slowly. Run 2 had 472,449 of 7.2 million payments refused, 165,000 times by a node that was recovering, since the load has no
health check. Its three cuts of the leader's power, with the moves between them, refused 62,000. Run 4 refused none, and its p99 was
back within 100 ms in 2 s. Before its first fault, run 2 had already refused 9,658.

The first three planned moves, 12 s apart, paused receipts for under 0.1 s, and refused none of the load's payments and 13 of the
recorder's. Each second's p99 peaked at 123, 302 and 381 ms. It was back within 100 ms after 1 s, after 11 s, and not before the next
fault, 12 s on. Later moves, made on top of a fault's backlog, came with up to 32,000 refusals.

**Again on the final code**, `bb8b15f`, by another such model: 108 s, with power cuts of the leader, of four nodes and of all nine,
and a partition of the leader. Every promise held over 105,398 recorded transactions, and `replay` and `verify` passed on two
former leaders. Of the load's 3.6 million payments, 352,460 were refused and 51,904 got no answer. About 140,000 of those refusals
followed one planned move with no backlog, after which the new leader served only 6,000-13,000 a second until the next fault, 6 s later.
**The cause was not found.** Its state may have left the page cache in an earlier power cut (a guess).

What went wrong in the first four:

- Run 1 was meant to cut the leader's power alone, but our `move-leader` named the wrong folder, so those cuts hit followers. Run 2 did them.
- The load never uses a sender again once its payment is lost. After run 1's last cut it had lost 119,873 payments from 120,000
  wallets, and offered only 550 a second for the last 25 s. Every cut came at 21,000 receipts a second or more.
- **A false warning, since fixed.** A new cluster's first leader could log `cannot save the sums error=block 0 corrects a wrong old value`.
  The genesis block has a lattice and no transactions or writes, so `history` in `crates/ledger/src/ledger.rs` took it for a
  correction. That cost one save of the sums, and no result.

## Subscriptions, filters, logs, calls and batches

The manual promised these, and no fault test used them. A model that wrote none of the product added their clients and five
promises from [the API's page](../docs/api.md), and opened `crates/rpc` only afterwards.

A feed has no stated first block, so the record bounds it: after what its node had served, and no later than the first block with a
transaction that was first sent after the feed was made. A filter outlives any error but `filter not found`, and must then have lost
nothing. Each poll first asks its node for its status, since otherwise the first dead node that it met would end it.

Nine nodes, in a debug build at `b5d788c`, on a busy 32-core machine. Every promise held. The last five columns count checks.

| Seed | Settings | Faults | Applied | Subscriptions | Filters | Logs | Calls | Batches |
|---|---|---|---|---|---|---|---|---|
| 31 | `--rate 3000` | 26 | 44,031 | 45,229 | 15,497 | 707 | 994 | 677 |
| 32 | `--rate 4000`, only stalls, pauses and cuts | 39 | 146,214 | 112,607 | 57,696 | 2,113 | 3,164 | 2,148 |
| 33 | `--rate 4000`, 512 KiB cache, fills delayed 5 ms | 39 | 94,738 | 95,611 | 73,334 | 1,996 | 2,564 | 2,039 |

One run of 13 faults had five one-line bugs at once, which were not kept:

| Bug | Wrong answers |
|---|---|
| A subscription skips one block in 300 | 18 |
| One poll in 20 leaves its last block to be given again | 7 |
| One log search in 50 leaves out its first block | 6 |
| A call reads the block before its own | 7 of 810: few calls touch a locker that their block changed |
| Each call of a batch takes the head anew | 24 |

## Power cuts in the store

[Flushes do not sync](small-store.md), and the store's crash test assumed that whatever a manifest named was durable. With the feature
`power-cuts`, the disk crate notes what each sync in a folder covers, and before each gives what a cut could leave. A real device that
drops writes would need root, and cuts at random times would seldom hit the instant between a rename and its sync. Both reasoned.

The store had no fault. We then removed six syncs, one at a time: of a save's parts, an import's parts, the manifest, the folder before
and after the manifest's rename, and the folder on opening. The new tests failed each time, and the store's other 27 never did.

## Several donors

The rejoin tests' genesis was one small part, so no copy was ever shared. The new test imports four parts, and kills first an
assisting donor and then the leading one in the middle of a part. It fails with one donor allowed, and when a part starts again from
nothing. It also showed that a chunk which arrives as its donor dies was fetched twice; [that was mended](review.md#after-recipes-wide-merges-and-the-apis-budget). It passed four at a
time on two cores, beside six busy loops.

## A damaged flush ended the node

At `9fc589e`, `--faults 104 --rate 4000 --seed 42 --cache 1MiB --hint-fault wrong` broke `comes-back`, and no other promise. A flush met a flipped bit,
and the node ended with an error instead of restarting to fetch the file. Seed 41 held beside it, as had every earlier run with `flip`.

After the fix the same command held, and so did 284 more faults on seeds 43 to 45, 180 of them drawn from three or four kinds with `flip`.

The node restarts if the store's alarm has run by the time that the applier fails, and three things let it fail first (9240d56):

- The flush published its error before it raised the alarm. This was the one in the run.
- A second thread that found damage returned while the first was still in the alarm.
- The alarm was raised inside a logging macro's argument, so with logging off a merge never raised it. The new test found this one, by hanging.

## A restart made an old payment a duplicate

`--faults 60 --rate 4000 --seed 305962276` broke `resubmission-is-safe`, in 1 of 200,320 checks. A node restarted after disk damage, and called a payment that it had served 17 s before a duplicate.
It kept the times at which it had learnt of commits only in memory, so for 2 s after each start every block was new to it. It now [notes what it has long known](duplicates.md#across-a-restart) (ee672a0).

The same command then held every promise, over 67 faults and 237,720 transactions, with 168,004 checks of that one. 318 repeats were told that the node could not date them.

## Not covered

Torn writes, full or hung disks, and membership changes. On one machine, the fault run never loses unsynced
writes, and the state fits in any cache over a few MiB. [On separate machines](separate-machines.md) we did not spoil hints, or use more
than 1.6 GB of genesis state.

## Forks and promotions

The run had no change of fork, since its genesis had the last one. It promoted a replica only by chance, and never forced a start.

A forced start may lose receipts, which the judge forbids. Teaching it which ones would have weakened its chief check, and the clients' nonces would have had to go back too.
So `lose-majority` kills as many as may fail, waits for a block that all the rest must hold, and only then destroys one more. The judge excuses nothing. The loss of every member is left to `replicas::disaster` and the simulation.

With `--endpoints` the recorder had no log to learn of restarts from. Taking a silence or the role `recovering` for one would also excuse a node after a cut, so it goes by the uptime.

Its first run on nine nodes gave a newcomer a lost member's address, which `add-node` refuses. The manual now says so, and the run keeps more seats. Three runs at 500 a second then broke no promise, one of them with all 26 kinds on nine members and two replicas.
