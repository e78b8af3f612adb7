# The log gets a base

## The problem

Archives held a checked copy of history, but no node dropped anything, and a new node copied the whole log before it served. On 0.4.0 a rejoin took 6.5 s at 1x and 50.6 s at 14x.
At 20,000 payments a second, a 16 TB disk is full on day 14, and after a year a replacement takes 46 days.

## Decisions

Rejected options were weighed on paper, unless figures or seeds are given.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What tells a dropped beginning from a lost one? | The file `base`, whose replacement is the only step of a move that counts. Whether that base is *acceptable* is judged apart, by the cluster's state | The first segment's name: a lost file would pass for a trim |
| Must the floor wait for a newer checkpoint? | No. Any checkpoint, the periods and a node's log are contiguous | Waiting, as first designed. Checkpoints are daily, so a node would keep 1-2 TB whatever `archive_after` said |
| What does a node owe? | All that is not safe *now*, as far as any peer has it | A high-water mark in the cluster's state. After an archive was removed, new nodes would not copy what the old ones still had |
| Where does a new node get its state? | From a peer, as before | From the archive's checkpoint. It is up to a day old, and a start would need an archive |
| How does a follower below the base learn of it? | It sees that it gains nothing for 1 s, asks its peers, and restarts into the machine | A message for snapshots in consensus. It would still need the restart, since the store is open. And a new leader's base is often higher than its peers', from whom it can borrow |
| When does a log begin anew? | If it has no entries, or no peer has its next one | Whenever it is far behind. A node that was merely away would take its history out of service |
| What becomes of its old files? | They stay, ignored, until archived or copied again | Deleting them. With no archive they may be the last copies |
| Damage that every peer has trimmed | The base moves past it, and the ordinary rules do the rest | Repair from the archive: a second source in the log's repair, for blocks that are about to go |

A log of up to 16 MiB is still copied whole, since that takes less than a start.

## Measured

`cargo bench -p forewarn --bench history_cost`, as a test build, on four nodes of a machine with eight to ten runnable threads for each core. So trust the counts, and not the times.
Transfers add no state. Periods were 256 KiB, the window 2 MiB, and the span of hashes 0. Each figure is the mean of six.

| | 35,000 payments | 314,000 | Ratio |
|---|---|---|---|
| The archive, KB | 7,973 | 70,713 | 8.87 |
| A node's `data/`, KB | 5,594 | 5,682 | 1.02 |
| Its files | 68 | 68 | 1.00 |
| A start: CPU, ms | 325 | 355 | 1.09 |
| Peak memory, KB | 61,071 | 65,425 | 1.07 |
| Bytes read, KB | 5,725 | 6,734 | 1.18 |
| Time, ms | 593 | 564 | 0.95 |
| A rejoin: from peers, KB | 240 | 255 | 1.06 |
| CPU, ms | 388 | 363 | 0.94 |
| Peak memory, KB | 78,469 | 77,560 | 0.99 |
| Time, ms | 876 | 682 | 0.78 |

The samples' own payments make that 8.9 times the history, and not ten. The must of 1.2 is met, and the aim of 1.05 only for the disk. Why a start read 18% more was not found out.
A later run, with 10.55 times the history, gave 1.00 for the disk; 1.11, 1.11 and 1.16 for a start's CPU, memory and bytes; and 0.90, 1.00 and 0.99 for a rejoin's.
Its times, which the machine's load decides, gave 1.46 for a start and 0.78 for a rejoin.
A third, of a release build with one to three runnable threads for each core, had 9.8 times the history. A start took 0.81 times the time, 0.97 the memory and 1.02 the bytes. A rejoin took 0.64, 1.05, and 1.12 from peers. The disk gave 1.01.
A backup of nothing new took 0.84 times the time, but **1.28 times the CPU and 1.58 times the bytes read**: 7.3 and 11.6 MB. The cause was found later: each run scrubs up to 128 objects, or 32 periods, and the short chain had fewer.
So the cost had a ceiling, which only the long chain reached. With 13 and 135 MB of archive, in a test build, a backup of nothing new gave 1.01 times the time, 0.92 the CPU, and 1.08 the bytes: 10.9 and 11.8 MB.
Doubling the long chain had added 2%. Scrubbing less would have improved the ratio, and found damage later, so the product was not changed. A smaller backup than 32 periods, or 32 MiB, is cheaper still.
That run gave 1.01 for the disk; 1.07, 1.01 and 0.86 for a start's time, memory and bytes; and **1.29** for a rejoin's time, 239 and 308 ms on a busy machine, with 1.01 for its CPU, 1.09 its memory and 1.04 its bytes.
The log's shape still grows, by about ten bytes for each election.

### Copying

Each request for entries used to wait for the last one's write and sync. Now four are under way, and what arrives within 10 ms shares a sync. Then two more changes were measured together:
each write is sent to the disk at once and synced a step later, and a part is checked while the next arrives. Optimised builds ran alternately on a quiet machine, which held all four nodes. Each made nine copies from one donor, with no limit on the rate:

| MB/s: the median, and the range | Before those two | After | MB for a second of the node's CPU |
|---|---|---|---|
| The state | 338 (198-396) | 433 (329-466) | About 520 |
| History | 270 (256-294) | 284 (245-318) | About 175, with the index that is made meanwhile |

**The must of 500 MB/s is missed.** The state's copy is near what one core of the receiver gives, so the next step is several calls to one donor. History gained nothing clear, and was not profiled.
A guess: the donor decodes one block of each reply to judge it, and this benchmark's blocks are unusually large.

Then each thread's CPU was counted, by `perf`, over two copies of 914 MB of state and 152 MB of `checkout` blocks. The figures for links and the start include their other work.

| ms of CPU for a MB | Before | After |
|---|---|---|
| The donor's link, which read, judged, encrypted and sent in turn | 1.07, and its waits for the disk | 0.71, and no wait |
| The donor's new thread, which reads ahead | | 0.35 |
| The receiver of state | 1.21, and its syncs | 0.70, and no wait |
| Its new thread, which writes and syncs | | 0.47 |
| The receiver of history | 1.44, and its syncs | 1.64, and its syncs |

So no thread was ever full: each end waited for its disk in the middle of its work. Both now have a second thread, and the donor judges one block for 4 MiB in place of 1.
History's receiver is still one thread, since the simulation runs that code. It cannot pass about 600 MB/s, and syncs take from that.

**Whether this reaches 500 was not shown.** With six to ten runnable threads for each core, nine alternate copies gave a median of 386 MB/s of state before (301-440) and 409 after (340-455). History gave 339 (271-442) and 371 (298-426). That is within the noise.
Several calls to one donor were rejected on paper: each has its own checkpoint, so they could share only the genesis.

On a quiet machine, nine alternate copies then gave 383 MB/s of state before (312-420) and **508** after (489-541). History gave 252 (236-306) and 371 (351-382).
Its receiver took 1.3 ms of CPU for a MB, and waited for its syncs too. So `copy_back` was split. The simulation still runs both halves in turn, and a running node writes on a second thread, while the first fetches on across segments.
Fewer syncs were rejected on paper: more unsynced bytes would hold up the log's own.

That gave 370 (276-459) before and **563** after (514-587), in nine alternate copies with one to three runnable threads for each core. All nine pass 500.
But the state's copy, whose code was the same, gave 417 and 553 in those runs, so the machine may account for much of the gain. It was not timed on a quiet one.

On nine machines at 20,000 payments a second, an emptied node took 10.3 GB from one donor at 152 MB/s, with the default limit of 200 MiB/s, and checked it in 19 s.
p99 was 50-100 ms meanwhile, but for one stall of 4 s in which 1,241 payments were refused. Its cause is not known.
A rejoin at 4,000 a second on one machine refused none, and the leader sent no more than its blocks. A checkpoint's flush holds up no apply, and that node had not begun to check.
The stalled seconds' p99 began at 237 ms, which is about one TCP timeout more than usual, so a guess is that the copy's bursts lost packets in the tunnel.

## What went wrong

- **A follower that had copied a checkpoint never got another entry.** The leader went on from where that follower had stopped. The probe matched, by the shape, and the entries were gone.
  Before, that only sent a copied log a second time. The first guess was a race with trimming. Pins and the lender, once modelled, hid it in one storm and not in the others.
- A node chose a removed one as its donor, for ever, because only that one's stale log joined its own. It now goes on until it is past every base that it has seen.
- A pause in a full disk ended the call that the next action expected.
- A checkpoint on offer could never be confirmed once all nodes had trimmed past it, so no newer one was made. A process test found it. At full size it would be the rule: 400 GB take 35 minutes, and the default window is 25.
- Saved sums that were older than the base were waited for without end.
- [Exchanging disks in turn lost history](bugs/L-disks-exchanged-before-history-is-copied.md). The seeds could not find that: their operator waits for history.
- To give a clear message, a donor whose state was before the node's base was refused. Two seeds in 2,400 then stayed stopped: in a cold start a donor's store is far behind its log.

Seeds found the first three and the last. Of eight planted bugs, five are found by seeds 1 to 202. Two need a dead end that is longer than a window, or an unused disk at one moment, and have stories.
Segments that come back from before the base took minutes of seeds, so the log's own test cuts the power at every call of that.

## What is left

This is the list as it stood then. [The links have since gone](one-archive.md).

**A volume on each node still uses links**, so there are two mechanisms. It needs no migration, has the quick rejoin, and can be changed to a shared archive. As an archive of objects it would need:

1. A holding that its owner alone confirms, in every lane. Each node, the leader too, would then merge its own summaries.
2. Reads through peers. A new volume fills oldest first, for days, and until then its node could neither freeze a period nor trim.
3. Periods from peers that have only a log, since 0.4.0 lets some nodes do without a volume. The backup's protocol gives those.
4. The reverse: a node with no volume must get history from its peers' volumes, or replacing all nodes would lose it.
5. A migration that writes every volume again, and still reads through links with a deadline meanwhile.

**`init`, `restore` and a rejoin share the log's base, and no more.** The packing of a new folder stays. It guards against a second copy of the folder, and not against history.

- A node whose log began anew copies all history again, though its old files have most of it.
- Damage in a segment that ends past the safe block, and whose start all peers have dropped, is passed over only while some peer has all that is not safe.
- With no archive, a lost `base` file has all history copied into one segment.
- In about one seed of 2,400, two emptied disks and a node that was left behind make a majority, and the cold start waits for a forced one.
