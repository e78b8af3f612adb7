# Calls are warmed as hints are

## The problem

viem and ethers estimate every payment. An estimate blocked one of a client's 16 threads on each cold key in turn, with two hand-overs for each, at the lowest priority. So a follower of four cores carried
about 900 of viem's `checkout`s a second, with two cores idle, and 128 threads raised that only to 1,020-1,610. The payment's hint then read the same keys again.

There were also three finders of keys: the warmer, the audit's forecast, and the API's scout and prefetch for archives and traces.

## What was built

[The architecture](../docs/architecture.md#a-clients-call) has the steps. The choices:

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who finds the keys | The `Warmer`, with a purpose, a block of the order's own, and values that are given in place of the state's | A scout inside the sandbox, whose last pass would be the answer. It saves a run of a hot `eth_call`, but it is a second finder, and has no programs. Reasoned |
| How values are confirmed | The hint's reader makes witnesses, and the node's own sums hear a whole call's at its end | The batch of [clients' reads](batched-client-reads.md). It reads no code, fills no cache, and would need the reader's prints and bounds again. Reasoned |
| What the payment gets | The value from the cache, which blocks keep current, and the witness from a table where it may be stale, since the leader checks it | The value in that table too. It would need its own leases, and the audit checks on a hint's values |
| Fairness on shared threads | Each client has 32 ms in hand, by the mean of its last calls. Past 2 ms a call goes to that client's queue in the old pool | A plain count of calls: 128 of 2 ms would hold up every other client for a quarter of a second. Reasoned |
| An estimate's three runs | [Stretches](stretches.md) on a machine that is kept, with one set of digests. Plain revm repeats any that fails | Programs. Only a leader's executor compares them with revm, so a follower's are unproven, and no second machine checks an estimate. They would save about 70 µs more (reasoned) |
| Priority | Below hints, above other reads | The lowest, as before: on a follower 85% busy, a fill's p99 was 251 ms |

An `eth_call` stays on plain revm, because its answer is a promise.

## Figures

Four nodes, each on four cores of a quiet 32-vCPU AMD EPYC, with `io2`, 1 GB of state and a 48 MB cache. All load went to one follower. Builds had no link-time optimisation. Three runs of each, in turn, with steps of 4 s.
viem's calls are those of `forewarn bench --client viem`, and its model found no wrong answer.

| | 0.6.0 | Now |
|---|---|---|
| Most `checkout`s paid a second | 885-898 | **4,827-4,849** |
| Offered 4,000: paid; p99 of the whole payment, ms | | 3,821-3,910; 44-97 |
| Offered 800: a fill's p50 / p99, ms | 23-25 / 41 | 8 / 12-14 |
| The same: the follower's CPU a payment, µs; its disk operations | 2,490-2,690; 25.5 | 1,630-1,810; 11.4 |
| Estimates alone, 800 a second: CPU, µs; p99, ms | 1,440-1,660; 28-36 | 820-910; 9-10 |
| The same, offered 3,000 | It answered 920-950 | **520-600**; 12 |
| Runs of the EVM for one, a scout's included | | 3.0. It reads the time, and so runs in three blocks |

**The aim of 300 µs was missed.** At 3,000 a second the API's threads take 150 µs of it, and the question to the leader 35, as they would for a nonce. The warmer takes 330-390:

| Of a warmer's time, by one profile on a busy machine | |
|---|---|
| The 11 reads: the store, the kernel's copy, witnesses and their hearing | 34% |
| Three runs of the EVM | 22% |
| Naps, and losing its core to the API's threads | 18% |
| The program that names the keys | 7% |
| Copies, tables and the rest | 19% |

The reads are no longer the payment's: its hint makes 0.2 where it made 11.4. So the floor for the estimate itself is about the API's 185 µs and the runs' 80. What is left to gain is mostly in waking threads, which falls as the rate rises.

### Each change by itself

On a machine whose speed varied twofold from run to run, so only counts and ratios hold. The ratio is the warmers' CPU over the API's, for estimates at 2,500 a second on two cores.

| Change | Gain |
|---|---|
| Levels, with no thread that waits | At 600 a second, an estimate's p50 from 16.5 ms to 7.7. Its CPU did not fall: 1,320 µs, then 1,370 |
| Kept witnesses | The hint's reads from 11.4 to 0.2. The leader still took 11.1 values from witnesses, and read none |
| Stretches for the estimate's runs | The ratio from 3.2 to 2.3 |
| Gathering batches for 0.5 ms, as hinters do | Nothing: 2.3-2.4 either way, in three pairs. Dropped |

The wrong guess was that the hand-overs were the cost. Without them, three inspected runs of revm were about half of a warmer's time.

### Other contracts, at 300 a second

One run of each, on that busy machine. No answer was wrong.

| Workload | A fill's p50, ms: 0.6.0; now | Runs of the EVM | Ended in a pool |
|---|---|---|---|
| `pay` | 10.2; 3.8 | 1.0 | None |
| `hot-chain` | 9.2; 6.7 | 1.0 | None |
| `auction` | 10.2; 6.1 | 1.3 | None |
| `safe` | 14.3; 3.6 | 4.0 | None |
| `vesting` | 10.2; 4.6 | 5.2 | None |
| `ticks` | 9.2; 6.1 | 5.0 | 5% |

In `ticks`, 53 of about 1,500 swaps ran out of their estimates, against 118. Other swaps move the price meanwhile, which no estimate sees.

## What it costs elsewhere

One run of each build, on the same machine.

| | 0.6.0 | Now |
|---|---|---|
| A check with no hint's values, in an overload: CPU, µs | 259 | 268 |
| `debug_traceTransaction`: p50, ms; disk reads | 13.0; 28 | 5.5; 34, in larger blocks |
| `eth_call` up to 1,800 blocks back: p50, ms; CPU, µs; disk reads | 5.2; 1,350; 4.0 | 5.2; **1,840; 7.0** |

An old call finds its keys on the newest values, and so reads some that history then replaces. A call with no program is also run at least once more, by its scout.
A call's fills pass through the cache's staging, as guesses do. A payment that a balancer sends to another node than its estimate still reads its keys there.
