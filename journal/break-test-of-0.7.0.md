# Break test of 0.7.0

A model that wrote none of the code read the changes since 0.6.0, and tried to break them on real processes. Clusters had five members, unless a row says otherwise, and builds had no LTO.
They had four cores of a machine whose load was 130 to 600, so no time here is a measurement. The scripts are not kept. Kills keep the page cache, so none of this tests a power cut.

It found no wrong answer, and could show no loss.

## What broke

| Harm | Trigger | Seen |
|---|---|---|
| A payment that was made looks failed | A node that is behind with its calls refused `eth_chainId`, `eth_blockNumber` and the receipt, which libraries send along with a payment | 24 of 24 such calls after 8 payments, under 9,000 connections of look-ups. The calls were made by hand, in place of a library. It came with the API's backlog rule, and was still open when this test ended |
| A false alarm of the fault run | Five nodes got SIGKILL, and were started again only 15 s later. Their sockets stayed open meanwhile, and the judge excused silence only in a pause | 3 of 113,025 checks of subscriptions. That the processes were slow to end is inferred from the record and their logs |

## Not explained

| What | What is known |
|---|---|
| Just after a restore by 0.6.0, nodes of 0.7.0 answered 65 of 629 requests for old receipts with something else | The script counted errors too, and did not print the answers. That step took 8 s, and usually 4. Eight more such restores, which would have printed them, gave every receipt |
| The outside recorder, during an upgrade with faults, had four violations in 451,599 checks | Three traces ran out of their 5 s, and one query of old logs failed after 10 s. None was a wrong value. Two clusters shared the cores, and 0.6.0 was not run alone for comparison |
| A call of 5,000 cold slots timed out after 7.5 s, where the limit is 5 | It timed out on 0.6.0 too, after 5.0 s. Gathering may take half of the limit, and the pool's time seems to begin afresh |

## What held

| Change | Test | Size |
|---|---|---|
| Slices | Reading the argument against the cutter, the kit and the turn. Then 120 random contracts, with keys picked by counters, time, gas and balances, aliased slots, values that cross zero, self-payments, a coinbase that sends or is called, access lists, tight gas, delegations and changes of the base fee. One run had kills and no hints | 392,000 transactions, of which programs gave 273,000. Exits: 9,800 `changed`, 2,100 `pin`, 12,500 `guard`, 56,000 `no_kit`. No mismatch or withdrawal, and `replay` agreed. In two runs a node of 0.6.0 was among the members |
| Warmed calls | Calls, access lists, simulations and traces of those contracts, under load, at blocks up to 3,000 back, with overrides and malformed fields. Each was compared with a member that ran 0.6.0 | 10,820, all equal |
| Estimates | The same, at a named block. Each that succeeded was run as a call on 0.6.0, with that gas | 3,652, none too low. 1,038 were over 5% higher than 0.6.0's: these contracts ignore inner failures, for which an estimate now allows |
| Calls on a wrong store | A wrong slot, balance, code or key behind a right checksum, with sums and without, under eight kinds of call and a payment | 8 cases and 1,536 answers: the right way or an error. Each node repaired itself |
| The upgrade, and growing sums | 0.6.0 went up, back and up by kills and stops, with the cache raised, and was finalized and blacked out. Each payment was estimated first | 123,272 receipts stayed, and 37,480 calls at recent and old blocks matched a model. All five grew their sums. Only one kill fell in a scan |
| Operating in mid-upgrade | Backups and `add-node` by either release. Restores by either, from a backup or an archive, run by the other and then finalized | 15 restores. Each served at version 6 |
| The split leader and the applier | `bench --faults 50 --replicas 1`, on nine members | 70 faults and 204,166 transactions. Every promise held, but for the false alarm |
| The same | The outside recorder, with two archives | 173,125 checks and no violation. It noted five late answers |
| Compulsory sums, which came after the runs above | Three of them again, shorter | Wrong stores: 4 cases, 384 answers. With a 0.6.0 member and no hints: 28,021 transactions and 6,816 calls. The upgrade: 79,116 receipts and 24,940 calls. Nothing was wrong |

## Not tried

- Clusters at version 5, and the changes to buckets, own volumes, forced starts and halts. Those were only read.
- The door, beyond one flood. Deadlines on slices. Estimates for a later block.
- The memory and the fairness of calls beside heavy ones.
- `bench --faults` with two releases: it was stopped after 30 faults to free the cores, and not judged.
- The older reproductions that are kept outside the project.
- With compulsory sums: anything but the repeats above, such as replicas or a rejoin of a large state.
