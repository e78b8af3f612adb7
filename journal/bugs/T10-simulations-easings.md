# The simulation's easings and excuses
Status: restored, but for the last table

**Found by** the checker of 0.5.0's tests, a model that wrote none of them.

## Easings

| What had been eased | Now | What that showed |
|---|---|---|
| A start that ends in another history noted no alarm | It notes one, so a kept member that stops fails the seed | Nothing |
| Misnamed old segments were left out | All old files are copied | [A bug](H5-false-name-is-never-repaired.md), in 6 of 1,500 seeds |
| A node that could not seal was restarted for free | Only on the product's own sign | [A bug](H5-truncation-into-a-bad-sector.md) |
| `base` was lost only if a record had been drawn | From any log | Nothing |
| The search for a planted bug passed over a seed that also fails without it | Such a seed fails the test. A second reading found three searches that never tried the seed without the bug, in `storms.rs`, `withdrawals.rs` and `upgrades.rs`. They do now | Nothing |
| Withdrawals had no floors | The old ones are back, and the newer fault's is 25 in 100 | Nothing. The rarest fault has 7 for a floor of 2 |
| A running node was left behind in 1 seed of 50 | 1 in 20. A node now stays cut off until the rest have trimmed, so 26 of 100 do | Nothing |

## Excuses

| What was excused | Now |
|---|---|
| After a forced start: receipts, one success, refusals and false dismissals | All are judged. Only a payment that was given up may succeed again. A halt is allowed, as in the manual |
| A stopped node was settled | It still is, since a bounded storm leaves nodes dead. One that stops by itself has an alarm, and that is judged |
| One node's lost entry excused every node | It excuses a cluster that is wholly stopped, or else only the nodes that need that entry |
| No kept store meets a kept log | No fix is possible: no state is left that those blocks follow. The alarm and the manual now say to stop and name that node, and `a_forced_start_goes_on_from_an_older_log_…` follows that |
| A forced start that a sealed segment's hole held up | Gone, since [that is fixed](H27-hole-outlasts-a-forced-start.md) |
| The version's byte in a magic was never flipped | It is, in the simulation |

## Seeds beyond CI's hundred

6,000 seeds of `bad_volumes_break_no_promise`, 6,100 of `bases_on_bad_volumes_break_no_promise` and 1,200 of `bases_break_no_promise_in_storms_and_forced_starts` were run. Two showed bugs: [one](H5-truncation-into-a-bad-sector.md) and [the other](H5-store-vouches-for-an-old-file.md) are fixed. The other three that fail wait for a forced start, as the manual says that they do. No excuse was added, since one that goes by the node's own alarm would also pass a wrong alarm.

| Seed | The wait |
|---|---|
| 704, of the last | In a first start one disk is lost. Another crashes before its vote is stored, and then looks like a folder that was deployed again |
| 1904 and 5018, of the second | Two disks are emptied, and a third member had been away |

## Left as they were

[The manual](../../docs/simulation.md#what-it-excuses) lists every excuse that remains.

| Excuse | Why |
|---|---|
| A store that is ahead of a forced start is rewritten | The simulation plays the operator, whom the manual tells to move that `data/` aside. So no storm reaches [the way past an old hole](H27-hole-outlasts-a-forced-start.md), which real nodes test |
| The log's own storms do not flip the version's byte | A file with another version and no sound record cannot be told from a later release's, and is refused |
| Reads of a store that was wrong before its sums | The simulation has no confirmation by other nodes. `wrong_store.rs` tests that on real ones |
