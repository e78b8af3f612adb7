# Our own consensus core, not openraft

**Problem.** The promises change Raft's two central rules. A commit needs the leader's own fsync, and a node that
returns with an old disk must neither vote nor be counted. The starting design chose openraft 0.10, and the trials
before it listed what that would take.

## Options

| | openraft, from the trials | Own core |
|---|---|---|
| Commit without the leader's fsync | Seen. Hold each follower's acknowledgement in the network layer | One `min` in `advance_commit` |
| A leader with a hung disk | Stays leader (seen). Add a watchdog | It resigns and names a successor |
| A block after the wrong parent | Seen. Write options and a single proposer | `propose` names its term; a term that refuses one block takes no more |
| Apply batches | Unbounded (900 MB seen). Throttle appends | The core announces an index and the applier pulls |
| Pipelining, pre-vote | Implement both | Part of the core |
| Old and empty disks | A second protocol around the library, filtering its votes and acknowledgements | A flag in the acknowledgement and a second kind of election |
| Failover, simulated | 463-523 ms at default timers | 13 ms killed, 356 ms silent |
| Model checking | Of a separate model; the library is async | Of the real code, which is `Clone + Hash` |
| Maturity | Years of use | Written for this project |

Six of those rows are work-arounds at the library's edge, and the old-disk one overrides its quorum logic from outside.
We would have owned the hard part anyway, without being able to check it together with the library. The core is about
2,000 lines, has no snapshots (the log is kept for ever) and no joint consensus.

**This was reasoned, not raced.** We did not build the openraft version. Its column comes from the earlier throwaway
trials, its throughput was never measured, and the failover row compares timers and a link-reset signal, which openraft
could be given too. We claim no speed advantage. What we gave up is real: other people's testing.

## Failover

Real processes, nine nodes, `io2`, no traffic, ten times each, on a 32-core machine with a load average near 100.
Times run from the fault or the start of the processes to `forewarn_status` showing the result, so they include start-up
and polling. The simulation has 0-1 ms links and 1-2 ms flushes, over 50 seeds.

| Fault | Real: median (worst), ms | Simulated |
|---|---|---|
| Leader killed | 45 (132) | 13 (15) |
| Leader and three followers killed | 74 (124) | |
| Leader paused; in the simulation, it and three more lose power | 307 (327) | 356 (360) |
| Leader hears nobody | | 637 (662) |
| Leader's write fails / hangs | | 46 (47) / 1,538 (1,562) |
| Transfer | | 5 (11) |
| One node restarted / four | 248 (650) / 591 (925) | |
| Five restarted | 510 (1,149) | 205 (232) |
| All nine restarted | 504 (1,121) | 27 (41) |

The 50 faults that needed an election took 50 terms: no vote was split. With `forewarn bench --rate 3000 --kill-at 3`,
receipts paused for 42, 53 and 68 ms. Nine nodes overloaded on two shared cores for 30 s kept their first leader.

## What the simulation changed

- **Random timeouts lost to taking turns.** With four nodes dead every split vote fails. Timeouts drawn from 300-450 ms
  (commit 4230ec4) had a better median, 325 ms, but two splits in a row took one seed of 50 past 800 ms. Followers hear
  the leader at the same moment, so they can stand 15 ms apart in id order: median 356 ms, worst of 1,000 seeds 361.
- **Votes are asked for again.** Under message loss, clusters passed 15 terms without a leader, because a muster needs all 16
  of its messages. (Those first 50 failures in 2,000 seeds also showed a mistake in the storm, which killed nodes for
  good before the first start was over.)
- **A leader that resigns for want of a majority polls at once.** It has the best log, so everyone waited out its timeout.
  Five restarts went from 449 to 205 ms.

Reading the driver and the sequencer together showed one more hole: a full disk can stop the store first. The proposer
then waits, the idle log has no write to fail, and the leader looks healthy for ever. It now hands over after 3 s.

## What the simulation is worth

Seeds 0-49,999 pass: 4.3 M faults (510,000 old or empty disks), 406,000 terms led, 69,000 changes of members, 7.2 M
transactions and 22 M checked refusals. The slowest cluster took 5.4 s to settle, counting up to 2.5 s of faults still
running; we did not look into it. The simulation found no broken safety promise in the product, so its worth rests on the
twelve planted bugs that it catches. Three of them first went unnoticed:

- Counting a recovering node's copy, and admitting it early, survived 5,000 seeds of independent faults. They need a
  stranded leader one short of a majority *and* a node crossing over with an old disk. That is now a fault of its own.
- A deposed leader refusing from stale state survived 2,000 seeds, because a busy leader always has an uncommitted block
  that holds its refusals back. Clients now have lulls.

So other bugs that need a conjunction we did not think of may survive too. It does not run the driver's threads, the
links, the gateway, the real cache or the store; its stale fill is planted in a stand-in, and tests the checker only.
