# Checking the promises on separate machines

[The judge](fault-testing.md) is the same. These checks came after [the first two](fault-testing.md#on-separate-machines), and each was made by another
model. They changed the product three times: [the sums' scan](witnessed-hints.md#sums-from-the-start), [a standstill](forwarding.md#a-queue-that-fed-on-itself),
and the manual's account of a cold start with empty disks. The slow-leader runs test [that rule](slow-leader.md).

## On separate machines, at `045f699`

By a model that wrote none of the code. Nine 8-vCPU AMD EPYC virtual machines held 1.6 GB of `pay` state on their real disks, with an
80 MiB cache. A tenth ran the load and the recorder. Traffic between them goes through tunnels that use their cores, and speeds vary
between machines. Each run was made once. A power cut dropped unsynced writes: a file written without a sync came back empty on all nine.

```sh
forewarn bench --endpoints URLS --slots 30000000 --wallets 120000 --other-traffic --rate 35000 --seconds 200 --series
forewarn bench --endpoints URLS --faults 0 --rate 2000 --seconds 208 --record record.jsonl
```

| Run | Faults | Recorded and applied | The load's receipts | Longest pause | Verdict |
|---|---|---|---|---|---|
| 1, 90 s at 20,000 a second | The leader's power cut three times. Two planned moves | 149,960 | 1.8 M | 0.34 s | Held |
| 2, 200 s | Power cuts: the leader three times, four with the leader once. The leader cut off both ways, outward and inward, and paused for 3 s. Four planned moves | 314,860 | 7.1 M | 0.65 s; 1.06 s for the recorder alone | Held |
| 3, 160 s | All nine lost power four times: once 1.4 s after a start, and once with four coming back empty | 221,559 | 2.3 M | 26.5 s with the empty disks; else 3.6 s, with 3 s of no power | Held |
| 4, 200 s | An emptied follower, its power cut during its rejoin and just after. The leader's machine destroyed, and `replace-node` | 307,930 | 7.0 M | 0.32 s | Held |
| 5, 140 s | A follower stopped. A backup. The leader's power cut, its disk emptied, and four more cuts during its rejoin | 214,190 | 5.0 M | 0.33 s | Held |
| 6, 100 s | On the cluster restored from that backup, power cuts of four with the leader and of all nine. Two planned moves | 162,426 | 3.4 M | 4.2 s, with 3 s of no power | Held |

The load's own model found no wrong receipt or value; in run 6 it could check only receipts and nonces. We added the 69 real starts to
the records and judged them again: `caught-up-first` held. No node ended by itself or raised an alarm.

`replay` and `verify` found no difference on 13 nodes from runs 2 to 6, with one state root in each run and up to 7.8 million
transactions. They included former leaders, followers, three emptied nodes and the new machine.

### Each fault

At 35,000 a second unless shown. Refusals are the load's. p99 is each second's, so its times are good to a second.

| Fault | Pause | Refused | p99 back within 100 ms |
|---|---|---|---|
| The leader's power, three times at 20,000 | 0.32-0.34 s | 0 | 1 s |
| The leader's power, four times | 0.31-0.33 s | 0 | 0.8-1.8 s |
| The leader's machine destroyed | 0.32 s | 0 | 1.5 s |
| Four with the leader, twice | 0.33 s | 0 | 0.8-1.8 s |
| The leader cut off for 4 s: both ways, outward, inward | 0.31, 0.33, 0.54 s | 450 `txpool is full`, 0, 0 | 5.8, 6.8, 6.8 s, the 4 s included |
| The leader paused for 3 s | 0.33 s, then 0.65 s | 0 | 4.8 s, the 3 s included |
| Eight planned moves | Under 0.15 s | 0 | Over in the next 4 s after four of them: 124, 133, 252 and 984 ms. The last ran into the next fault |
| All nine for 3 s, twice | 3.6 and 4.2 s | 81,472 and 102,870; another 1,454 and 8,687 lost | 6.4 and 9.8 s |
| All nine, and again 1.4 s after the start | 3.1 and 2.7 s | 83,114; another 95,643 lost | Not measurable: the load ran short of wallets |
| All nine, with four empty | 26.5 s | The load had no wallets left | |
| A crashed or stopped node starts again | None | Up to 3,897 for one and 9,412 for four, all as "recovering" | Within 3 s |
| An emptied follower rejoins | None | 36,853, all as "recovering" | Once it served |

"Lost" is the load's word for an unknown outcome, as when a connection breaks and a recovering node refuses the second copy. The load
has no health check, and goes on sending to a node that is cut off or recovering. It sends nothing to the first leader, which was the
victim in three of the seven cuts of a leader's power, and was the destroyed machine.

**At 20,000 a second a failover is a pause.** Receipts resumed in 0.34 s, nothing was refused, and p99 was back in 1 s. The leader with
no clients caused no resubmission, and the two with clients 875 and 1,158; the load does not say whose those were. When those two
started again, 8 s later, they refused 1,468 and 1,147 payments in the 0.6-0.8 s for which they recovered.

| From its start until it served | |
|---|---|
| One node, or four | 0.5-1.3 s |
| All nine | 0.5-1.1 s |
| All nine, four of them empty, with 2 GB of state | 24.4 s |
| The new machine, with 3.4 GB, under load | 43 s |
| The node cut four times in its rejoin | 56 s, of which 28 after its last start |

### Beyond the judge

| Claim | Check | Result |
|---|---|---|
| A receipt waits for five durable copies | Nodes 0-4 alone receipted about 400 blocks. All nine then lost power, and 0-3, with the leader, came back empty | None lost: node 4 had them all. One trial |
| A rejoin goes on after a power cut | Five cuts, in two rejoins | Both finished, and passed `replay` and `verify` |
| A backup restores | Taken under load in 79 s, across a cut of the leader's power, and restored onto the nine machines | All 164,239 receipts that the recorder held up to its last block were there. So were 11,112 blocks, receipts, balances and nonces, on every node |
| `latest` covers every receipt | 222,240 reads, against the receipts before each | 77 were behind. 58 of those took over 250 ms; the other 19 were on nodes that were cut off or had lost their leader |
| A subscription keeps delivering | `newHeads` on three nodes, in runs 3 to 6 | Never 2 s behind its node, and no skip |
| Pending filters, `eth_getFilterLogs`, block traces, estimates | 1,919 hashes, 78 logs, 50 blocks and 50 estimates, at 1,000 a second with no fault | All agreed with the chain |

### Findings

1. **With four empty disks, a cold start is not "at once"**, as [Starting](../docs/cold-starts.md) says. The five whole nodes
   logged that the empty ones did not answer, and elected nobody until the last had copied and scanned everything: 24 s for 2 GB.
   By [Repair](../docs/repair.md)'s figures, 400 GB would keep the cluster down for 20 minutes or more (reasoned).
2. **A rejoined or restored node needs more disk than the manual says.** The new machine used 7.5 GiB where its peers used 5.8, and
   had 301 MiB left. It held 76 deleted store files open, and a stop freed the room. A plainly restarted node held none. The cause, from
   reading `crates/state/src/sums/upkeep.rs`, is that the scan for witness sums keeps a snapshot until it ends. At the manual's four
   minutes a gigabyte, that is a day for 400 GB, during which every part of the snapshot that compaction replaces stays on disk.
3. **Four stalls came with no fault.** A second's p99 reached 0.55 s in run 1, 1.0 s in runs 2 and 4, and 2.5 s in run 5. In the last three,
   one or two followers lost their leader for a moment, and in run 5 that node did not answer its status for a second. Nothing was
   refused. **The cause was not found**, and may be the machines. Only run 6 watched for their stalls, and it had neither kind.
4. **A new leader was unseated after 1.2 s**, while the old one was paused. Its followers lost it, and a second election cost 0.65 s.
   The cause was not found.
5. Replacing a node on the same host name logs one `ERROR`, "another node answers at that address", on every node. It did no harm.
6. [Promises](../docs/promises.md) excuses a stale `latest` only by a slow leader. The API's page also has "with no leader", which is what we saw.

The slow leader after a planned move, seen at `bb8b15f`, did not recur in eight moves. That check used the `io2` model and this one did
not, and we did not measure the top rate, so the two do not compare directly.

### What went wrong

- Run 3's load again ran out of wallets. Its last cut came at about 12,000 receipts a second, and only the recorder ran afterwards.
- Run 2's pause of 1.06 s, with four nodes down, is the recorder's alone: the load got 35,000 receipts in each of those seconds.
- Our subscriber did not notice a power cut in runs 1 and 2, and reported its dead connection as a silent feed. It got TCP keep-alives.
- Run 4's second cut was meant for the rejoin, but came 1.3 s after it. Run 5 made four more.
- Run 1 had planned moves 9 s before its second and third cuts, to aim them. It had no `replay`.
- The destroyed machine's log of run 4 went with it. The records were judged on the load machine, and not kept.

### Not covered

Spoiled hints, old disks, flipped bits, torn writes, full or hung disks, `--force-start`, a start with only seven or eight nodes,
`forewarn restart`, the systemd unit, a cut during a rejoin's last scan, and more than 1.6 GB of genesis state. Folders were copied by
HTTP with their hard links, and synced, where the manual uses `rsync`.

## On separate machines again, at `9fc589e`

By a model that wrote none of the code, with the set-up and commands of the check at `045f699`. Runs 1 to 4 repeat its plans. All the
machines were 8-vCPU AMD EPYC, family 26, model 2, with `avx512ifma`, so **the AVX2 recovery never ran**. Traffic goes through tunnels
that use their cores, and speeds vary between machines and over time. Each run was made once.

| Run | Faults | Recorded and applied | The load's receipts | Longest pause | Verdict |
|---|---|---|---|---|---|
| 1, 90 s at 20,000 a second | The leader's power cut three times | 146,895 | 1.8 M | 0.31 s | Held |
| 2, 200 s at 35,000 | Power cuts, partitions, a pause and planned moves | 273,691 | 7.0 M | 0.56 s | Held |
| 3, 160 s at 35,000 | All nine lost power four times | 184,437 | 1.0 M | 29.5 s with four empty disks; else **4.8 s with all nine up** | Held |
| 4, 200 s at 35,000 | An emptied follower, cut twice in its rejoin. The leader's machine destroyed and replaced | 264,019 | 6.8 M | 0.33 s | Held |
| Three of 55 s at 25,000 | A slow leader | 306,079 | 4.2 M | 0.40 s | Held |
| 90 s at 15,000 | An upgrade from `b5d788c`, then the leader's power | 159,006 | 1.4 M | 0.33 s | Held |

The load's own model found nothing wrong. No node ended by itself or raised an alarm. `replay` and `verify` found no difference on 12 nodes
from runs 2 to 4 and the upgrade, with one state root in each run. A file written without a sync came back empty on all nine.

### Each fault

**These machines had less to spare than the first check's.** With no fault at 35,000 a second, p50 was about 24 ms against 15. An earlier build
without the new changes was no faster on them (25-26 ms), so we put it down to the machines. Recovery was slower too.

| Fault, at 35,000 unless shown | Pause | Refused | First second with p99 within 100 ms |
|---|---|---|---|
| The leader's power, three times at 20,000 | 0.31 s | 0 | After 0.9 s |
| The leader's power, three times; four with the leader, once | 0.31-0.34 s | 0 | 2.6-3.6 s |
| The leader cut off for 4 s: both ways, outward, inward | 0.34, 0.36, 0.56 s | 345, 0, 3,931 | 8.6 s, 11.6 s, not in 14 s |
| The leader paused for 3 s, before the last backlog had drained | 0.33 s | 84,674 | 9.6 s |
| The leader's machine destroyed | 0.33 s | 167,006 in 39 s; its successor could barely carry the load | 51 s |

### A slow leader

It had led for 32 s at 25,000 a second. It handed over once in each run, and no node did so in any other run. The load sends nothing to the
first leader, so these figures leave out that node's own clients. Refusals were all `txpool is full`.

| Only the leader's | Handed over after | Refused | p99 back within 100 ms |
|---|---|---|---|
| Disk, capped at 2,000 operations a second | 4.5 s | 89,618 | 5.2 s |
| Network, 100 ms added | 2.2 s | 6,901 | 4.4 s |
| Threads, on one core | 2.1 s | 22,638 | 4.3 s |

### The upgrade

`forewarn restart` took 16 s, and each node then ran the new program under its old process id. The load had nothing refused, lost or resubmitted.
A node was away for up to 4.7 s and its clients waited, so p99 was 0.7-4.6 s throughout. The old release's data opened with no repair or copy.
Each follower scanned for its sums, in 1.5-3 s. The old leader logged one unknown message from its successor.

### The top rate

No faults and no recorder. Each step had 10 s of warm-up and 6 measured. The sweep ended itself before 70,000.

| Offered | Receipts a second | p50 | p99 | Refused |
|---|---|---|---|---|
| 20,000 | 19,933 | 16 ms | 22 ms | 0 |
| 30,000 | 29,941 | 17 ms | 27 ms | 0 |
| 40,000 | 39,987 | 24 ms | 40 ms | 0 |
| 50,000 | 49,792 | 32 ms | 58 ms | 0 |
| 60,000 | 44,133 | 154 ms | Missed | 26% |
| 60,000 for 15 s, from idle | 59,246 | 76 ms | Missed; 81-148 ms in each of the last 12 s | 4.4%, all in the first 3 s |

**50,000 did not repeat.** Five minutes later, on fresh clusters with the recorder beside the load, this build and the earlier one each carried only
29,000-42,000 of 50,000 a second before any fault. We did not separate the recorder's share of that from the machines'.

### Findings

1. **Overload once became a standstill.** After run 3's first power cut, the cluster served again and then slowed over 10 s, until no receipt came for
   4.8 s. All nine were up under one leader, no machine stalled, and nothing was logged. Meanwhile the leader filled about 150,000 keys a second from its
   disk, applied nothing, and did not hand over. The load got 214,616 `txpool is full` and 28,903 timeouts. It had not recovered at the next cut, 22 s after the start.
   The likely cause, from reading the code: a gateway whose transaction waits 8 s starts a new round and sends everything again, as jobs that are never
   refused for delay (`crates/gateway/src/undecided.rs`). Only the executor drops the withdrawn copies, so the warmers still read their keys.
   Four more cuts, at 35,000 and 50,000 on this build and the earlier one, did not bring it back.
2. **A rejoined node no longer holds deleted files.** The new machine used 5.8 GiB, like its peers, where the first check saw 7.5. Sampled every 5 s, it held
   at most one, of 62 MB, for under 20 s. It scanned for its sums in 2.9 s, and served 35 s after its start.
3. The first check's stalls without a fault did not recur at their size, apart from finding 1. A watcher on every server saw one stall over 0.2 s that we
   did not cause: an `fsync` of 0.20 s, before run 1's load.

### What went wrong

- Run 3's load had no wallets left after 44 s, so the last cut, with the empty disks, met only the recorder.
- The watcher's ten `fsync`s a second also save new names, so these power cuts test a missing sync of a folder less than the first check's did.
- The real starts were added to the records and judged again, but not the upgrade's nine restarts.
- The earlier build was a binary saved just before the first check. It lacks the handover, but we did not confirm its commit.
- In the extra cut at 50,000 on this build, the recorder saw a gap of 5.1 s after the load had ended, as its own clients were stopping. We did not look into it.
- The destroyed machine's log of run 4 went with it. The records were judged on the load machine, and not kept.

### Not covered

AVX2 recovery, a second slump within five minutes, a slow leader with clients of its own, a downgrade, backup and restore, and `replay` after run 1 or a slow
leader. Nor anything that the first check left out, apart from `forewarn restart`.

## On separate machines a third time, at `1644fc9`

By a model that wrote none of the code, with the set-up, commands and plans of the check at `045f699`, and one new run. The servers were
8-vCPU AMD EPYC, family 26, model 2, with `avx512ifma`. Traffic goes through tunnels that use their cores, and speeds vary between
machines and over time. Each run was made once, at 35,000 a second, in this order.

| Run | Faults | Recorded and applied | The load's receipts | The load's refusals | Longest pause | Verdict |
|---|---|---|---|---|---|---|
| 3, 160 s | All nine lost power four times | 189,836 | 1.6 M | 0.27 M | 32.8 s with four empty disks; else 4.2 s, with 3 s of no power | Held |
| New, 70 s | Five followers paused for 9 s | 105,821 | 2.1 M | 0.16 M | 9.0 s, the pause itself | Held |
| 2, 200 s | Power cuts, partitions, a pause and planned moves | 153,779 | 6.0 M | 1.06 M | 0.58 s at a fault; 1.3 s after the load had ended | Held |
| 4, 200 s | An emptied follower, cut twice in its rejoin. The leader's machine destroyed and replaced | 222,704 | 6.3 M | 0.76 M | 0.34 s at a fault; 0.54 s after the load had ended | Held |

The load's own model found nothing wrong. Judged again with the 47 real starts, `caught-up-first` held. No node ended by itself or raised an alarm.
`replay` and `verify` found no difference on 13 nodes, with one state root in each run. A file written without a sync came back empty on all nine.

### Findings

1. **The standstill did not recur.** After run 3's first cut, the load got 23,000-38,000 receipts in every second from the third after the
   election until the next cut. Between the cuts, with all nine serving, the longest gap was 0.37 s, against 4.8 s before.
2. **After the 9 s without a quorum, no second passed with nothing applied**, on any node. Commits resumed within 0.15 s. The seconds that followed
   applied 17,871, 19,883, 23,209, 21,728, 18,608, 18,178 and 38,202 transactions, and the next 38 between 34,462 and 38,135 each.
   From the resume, 143,035 were refused with `txpool is full`, all within 7 s. The load lost 90 to timeouts.
3. **This does not prove the fix.** That backlog drained in about 6 s, and a gateway sends everything again only after 8 s. We saw no sign that
   either run reached that, and did not run the old build beside them. The standstill had come only once in five tries.
4. **A backlog slows the leader.** In those 6 s it applied about 55% of its usual rate. It still received 75-154 MB of witnesses a second, but filled
   at most 4,700 keys a second from them, against about 70,000 afterwards. Run 2 showed the same after the inward partition. We did not look for the cause.
5. **35,000 a second was at this cluster's limit, and run 2 was overloaded for most of its length.** Before any fault its p50 was 49-131 ms, against
   23-27 in the last check. It refused 15% of the load, against 1.3%, and the load gave up on 19,178 payments, against none. It never got fewer than
   10,000 receipts in a second. `replay` was about 15% slower too, which points to the machines, but we did not separate them from the build. In run 4
   the destroyed leader's successor handed over once, as too slow.

### What went wrong

- Run 3's load had under half its rate after the third cut, and no wallets after the fourth, so the rejoin of the empty disks met only the recorder.
- In the new run the load left 243,460 payments unsent, so the backlog was smaller than 9 s of traffic.
- The stall watcher ran in all but run 3, until a node's first power cut. Its `fsync`s weaken those cuts.
- We used the authors' build, made from that source just before it was committed.
- The gaps of 1.0 and 1.3 s after run 2's load, as the recorder was stopping, are unexplained. The destroyed machine's log of run 4
  was kept only up to its first seconds. The records were judged on the load machine, and not kept.

### Not covered

The damaged flush, since no run damages a file. AVX2 recovery, a slow leader, an upgrade, backup and restore, and hostile hints.

## The new pipeline, on one machine, from `143e460` to `9ef56d1`

By a model that wrote none of the code, on 32 vCPUs that other work kept at a load of 120-210. Beside the fault run, a throwaway client checked
what the judge does not. It sent runs of nonces by the plain call before their first, and waited for them without sending them again. It also
sent equal bytes to four nodes at once. Against 0.1.0 it reported repeated hashes from its first seconds, as it should.

| Commit | Run | Faults | Applied | Verdict |
|---|---|---|---|---|
| `143e460` | All kinds | 20, until it gave up | 41,799 | **`comes-back` broke** |
| `8ab4413` with `575f9f5`'s fix | All kinds | 76 | 170,260 | Held |
| The same | An upgrade from 0.1.0 by a full stop, under `mix` | 2 | 17,453 | **`filters-miss-nothing` broke** |
| `6c667fe` | All kinds, once with each of the seven hint faults, a 512 KiB cache and late fills | 173 | 528,077 | The judge's held. **Two plain calls got one hash**, once |
| `9ef56d1` | Kills, a pause and an old disk, under `mix` at 15,000 a second and four kinds of bad hint | 3 | 55,067 | Held |
| `9ef56d1` | All kinds | 114 | 283,901 | Held |

1. **SIGTERM killed a node outright.** The thread that watches memory started before the signals were blocked. Fixed in `575f9f5`.
2. **A log filter's poll was empty while logs were due.** Its search had starved past its 5 s before the first match. It is now an error (`6c667fe`).
3. **A plain call that outlasted two leaders got a hash that another had.** We reasoned the cause from the terms, and a test now stages it (`9ef56d1`).
4. In the last run, 22,449 held transactions got a hash. 20,666 were applied unaided, and 1,772 were sent again because their node had restarted.
   11 were dropped when the missing nonce took over 4.5 s to land. It had been sent, perhaps to a node that was cut off. None was dropped sooner.

Reading the HTTP framing against RFC 9112 found six gaps, closed in `669d963`. One let a bare line feed end a chunked body, which a proxy might read otherwise.
Replies still have no `date`, and a request needs no `host`.

## The new pipeline on separate machines, at `b7e3bac`

By the same model. Nine 8-vCPU AMD EPYC virtual machines held 0.8 GB of `mix` state, with a 100 MB cache and the `io2` model. A tenth ran the load,
the recorder and the throwaway client. Traffic goes through tunnels that use their cores, and the hosts stole CPU. Each run was made once.
A file written without a sync came back empty on all nine.

| Run | Faults | Recorded and applied | The load's receipts | Verdict |
|---|---|---|---|---|
| 1, 150 s at 35,000 a second | Power cuts: the leader twice, four in turn with the leader last, and all nine with one old disk. Four followers cut off. The leader paused, cut off, and an hour ahead | 129,751 | 4.2 M | Held |
| 2, 75 s at 20,000, with `forged`, `flood`, `proofs` and `wrong` hints from a follower each | The leader's power. Four followers cut off. The leader deafened. All nine, with one old disk and one empty | 65,417 | 1.2 M | Held |
| 3, 32 s at 8,000, on 0.2 GB | An upgrade from 0.1.0 by a full stop | 19,088 | 0.15 M | Held |

The load's own model found nothing wrong. `verify` passed on all nine after each run, and `replay` on 3, 4 and 9 of them, with one state root in each run.
In runs 1 and 2, 25,944 held transactions got a hash, and only the 198 whose node had restarted were sent again. No hash was given twice within its window.

| Fault | Longest gap in receipts | What followed |
|---|---|---|
| The leader's power, three times under `mix` | 0.32-0.33 s | At 35,000, none and 10 or so refused until the node started again. p99 was near its usual 0.1-0.3 s after 2 and 5 s |
| The same at 40,000 `checkout` a second, on 10 GB | 0.33 s | None refused in the next 15 s. p99 was 112-292 ms before, 862 at worst, and 174 after 5 s. 20,688 were refused later, from 4 s after the old leader came back. A first try refused 51,595, and kept no series |
| Four followers cut off silently | 0.17 s at 35,000, and 0.06 s at 20,000 | See finding 1 |
| The leader paused, cut off, deafened, or an hour ahead | 0.42, 0.36, 0.59 and 0.32 s | 5-9 s of refusals or long waits |
| All nine | 5.3 s, with 3 s of no power. 19.1 s with an empty disk | At 35,000, refusals went on for 12 s |

### Findings

No promise broke. These are about speed, and none is fixed.

1. **When cut-off followers return, their backlog shuts others out.** After 5 s at 35,000, newcomers got almost no receipt for 4.2 s, though blocks went on,
   and refusals lasted 20 s. At 20,000 it was 0.75 s. Probably what they had forwarded is patient, and is admitted whole. During the cut the load, which has
   no health check, fell to 0-10,000 receipts a second.
2. **After the upgrade's 13 s stop, the load got under 1,000 receipts a second for 9 s more**, and 42,089 timeouts in the run. It had about 80,000 payments to send again.
   We did not find the cause. The same stop of this version alone, with no recorder, did not repeat it: p99 was 81 ms two seconds after the start.
3. **Four kinds of bad hint together can delay some senders by seconds.** Run 2's p99 was 6-7 s, with refusals, until its first failover, and about 80 ms after it.
   Two more runs with no fault refused nothing, with a p99 of 0.37 s, and 1.1 s beside the recorder. The flooding follower's own clients waited longest.

Not covered: a destroyed machine, flipped bits, changes of members, backup and restore. The real starts were not added to the records, so `caught-up-first`
checked only that no head went back.
