# The API server

**Problem.** A node takes up to 15,000 payments a second and three receipt look-ups for each, and nine nodes share one machine.
The same port serves calls, logs and traces that may each run for seconds. All figures are from a 32-vCPU machine that other
work kept busy (load average 20-250), so CPU per call means more here than latency does.

## hyper, not jsonrpsee

hyper has since [gone too](api-cost.md).

Server CPU for one `eth_getTransactionReceipt` of 1,682 bytes, under `wrk` with 200 connections; the range of three
alternating runs, in µs (`experiments/jsonrpsee/measure`). Ours is a real follower on four threads, which finds the receipt
and hashes its bloom. jsonrpsee, on two threads, is handed a finished receipt, which flatters it.

| Server | Single: user | Single: system | Batch of 16: user | Batch of 16: system |
|---|---|---|---|---|
| **hyper, borrowed calls, JSON written directly** | 9.2-10.9 | 10.0-11.0 | 3.8-4.5 | 0.9-1.0 |
| jsonrpsee 0.26, serialising alloy's receipt | 10.7-12.2 | 9.7-10.4 | 9.3-9.8 | 1.3-1.4 |
| jsonrpsee, copying finished text | 8.1-9.5 | 9.4-10.2 | 5.6-6.6 | 1.0-1.4 |

We expected jsonrpsee to cost twice as much everywhere. For single calls that was wrong: it is a tie, because the socket and
HTTP are nearly all of both. It loses in batches, by 5.5 µs a call, or 22 µs for a payment and its look-ups. It also runs a
batch's calls in turn unless its middleware is replaced, and we wanted one height per request, and a size limit that never
turns a payment's receipt into an error. Our server was written first and measured after. Had clients sent only single calls,
jsonrpsee would have been the better buy.

A profile of ours is flat but for the bloom's Keccak, at 8% of the process. Caching it would save under 2 µs a receipt; not done.

## Keeping reads away from payments

The server's threads answer only from memory. The rest goes to three bounded, low-priority pools, and subscriptions are cursors
rendered by one more such thread. One pool would let spinning calls refuse balances; `SCHED_IDLE` would let a starved reader
sit on a lock that the applier needs. Both were reasoned; the second is measured [below](#measured-on-a-quiet-machine).

The test: five nodes at 5,000 payments a second. One follower also gets 200 connections of whole-chain `eth_getLogs`, endless
`eth_call`s, block receipts and block traces, and 200 subscribers to every log, of which 196 never read. It is compared with
another follower in the same run, since runs differed more than nodes did. Receipt times at the node, in ms:

| Large results | Cores busy with other work | Flooded: p50, p99 | Other: p50, p99 |
|---|---|---|---|
| Copied and written whole | 11 | 13.4, 30 | 12.8, 28 |
| | 13 | 13.4, 33 | 12.8, 36 |
| | 23 | 41.4, 554 | 37.7, 643 |
| Sent in slices (kept) | 16 | 17.9, 50 | 16.2, 45 |
| | 20 | 16.8, 96 | 14.5, 49 |
| | 21 | 17.7, 55 | 15.4, 48 |

So the flooded node's median is 1-4 ms worse than its neighbour's, and its p99 was clearly worse in one run of six. The flood
takes about ten cores, and on a shared machine that slows everyone: the clients' p99 was 21-24 ms without it and 32-80 ms with
it, at 10-14 foreign cores. Five more runs, with 26-28 foreign cores, refused payments on every node and show nothing.

We guessed that copying and writing megabytes on the server's threads was the cause, and made replies go out in slices. The
table shows no gain. It stays because a small node has one server thread, not four, and because it halves a large reply's
memory; that is reasoned. The version that copies is commit fef0edd.

### Measured on a quiet machine

That test hid the problem in the machine's noise. `forewarn bench --reads` on nine nodes, with 220 MB of state and 15,000 payments
a second, showed two causes. Each figure is the payments' p99 in ms, over one phase of 3 or 4 s, so differences of a third mean
little. Without reads it was 17-24.

**Batches ran on the payments' threads.** Parsing, rendering and sending them took milliseconds each, 32 connections deep. Now a
connection with bulk moves, whole, to two low-priority threads, and comes back. Moving only the work would leave the socket's
writes behind, and moving for good would strand a load balancer's next payment; both reasoned.

| 32 readers at one follower | Logs | Blocks | Traces | Calls | History | Receipts | Uploads |
|---|---|---|---|---|---|---|---|
| Before (b5d788c) | 21 | 64 | 17 | 24 | 27 | 59 | 29 |
| Connections step aside | 23 | 20 | 19 | 26 | 22 | 19 | 20 |

It costs the readers of blocks a quarter of their rate, since two threads now render them. At first a connection that was aside
outlived the server's runtime, whose timers panic once it has shut down. So a stop that gave up on such a client could abort the node.

**Nice 10 is not enough once reads fill the cores.** The variants differ in how `pool.rs` lowers its threads.

| | Leader on 4 cores, 32 readers: blocks, traces, calls, history, receipts | 4 readers at every node: the same five |
|---|---|---|
| Before | 54, 30, 84, 45, 41 | 47, 125, 48, 92, 61 |
| Stepping aside, at nice 10 | 28, 37, 128, 138, 46 | 31, 141, 60, 104, 58 |
| **At nice 19** | 40, 34, 64, 30, 36; again 65, 35, 54-125, 30, 44 | 35, 52, 29, 67, 49 |
| All `SCHED_IDLE` | 29, 31, 28, 22, 24 | 37, 46, 29, 33, 28 |
| Three quarters of each pool, and a trace's helpers, `SCHED_IDLE` | 55, 29, 41, 22, 47 | 28, 44, 37, 38, 43 |
| Three quarters of each pool (e3b798b) | 48, 26, **4,596 refused**, 23, 32 | 33, 59, 43, 47, 36 |

`SCHED_IDLE` everywhere is best for payments while a core is spare, but starves reads when none is: on a leader saturated at two
cores it answered 19 large calls in 3 s, against 96 at nice 10. So we mixed the two, and that was a mistake. Beside eight spinning
processes on eight cores, traces fell from 1,063 to 92, and payments' p99 rose from 119 to 254 (at nice 10, from 61 to 86). Then
one run stalled the leader for half a second. We take it that spinning readers starved an idle one that held a lock, as we had
feared, but did not trace it. Every reader now has the same niceness, 19.

**Still a miss:** 16 spinning calls on a leader with four cores took p99 past 100 ms in two phases of five. The pool needs its
threads for calls that wait for the disk; a cap on those that compute at once was not built.

## Memory

Only bodies and results over 64 KiB were counted, in two budgets of 256 MiB. One node of an idle devnet, 35 MiB at the start;
peak resident MiB, one run each:

| Clients | What escaped | Before | After |
|---|---|---|---|
| 300 WebSockets, idle after one 5 MB message | The library keeps its read buffer | 1,474 | 85 |
| 300 with such a message half sent | It also fills it before we see the message | 1,474 | 245 |
| One that sends 300 calls for 6 MiB each, and reads nothing | Results waited in the pool's channels while the socket was stuck | 2,182 | 471 |
| Eight, each with 200 batches of 500 reads that wait for a block | Small bodies, and each call's future | 2,051 | 319 |
| One batch of 150 reverts of 6 MiB | Errors | 2,212 | 366 |
| 100 connections with 24 MiB of replies unread | Nothing | 620 | 485 |
| 15,000 with 64 KB half sent | Small bodies, and hyper's 64 KiB buffers | 2,090 | 778 |
| 15,000 idle after 64 KB | Nothing | 283 | 298 |

Now one sum counts everything, with a ceiling for each kind of claim, so that payments are refused last. A per-connection
allowance outside the budget is simpler, but 16,384 of any useful size is a gigabyte. The peaks still exceed the budget, by the
connections themselves, by 16 running calls with their EVM memory and hex, and by what the allocator has yet to give back. At the
connection limit that can take a loaded node past its cache plus 1 GiB.

tungstenite can neither shrink its buffers nor ask before it grows them, so we read frames ourselves, with its header codec.
Wrapping its stream to re-fragment messages would have parsed every frame twice; reasoned. By their source, fastwebsockets 0.10
also reserves a frame's whole length on its header and keeps the buffer. soketto 0.8 fills the caller's buffer, which can be freed, but
sizes it from the header too, with no way to refuse.

A receipt used to be exempt from every limit, so a batch that resubmitted one transaction with megabytes of logs had no bound.
One that does not fit is now error 4, the only code that does not claim that nothing changed.

## The slowest methods

`scripts/time-api.mjs` on a 20 GB chain of 17,716 blocks. The changes are commits 36eadf6 and c67ec46:

| Method | Cause | Change | Before | After |
|---|---|---|---|---|
| `debug_traceTransaction` | Replaying the block's earlier transactions waited for the disk once per key, and would have timed out in a full block | Take old values from the block's write set, and find the other keys by running the transactions side by side | 106-122 ms; p95 414-609 | 21-23 ms; p95 36-53 |
| A receipt for an unknown hash, which a polling client asks for with every payment | Waking a pool thread only to ask filters that are in memory | Ask them first | 55-59 µs of CPU | 28 µs |

Those were typical arguments. Each method's largest, on a chain of 5,981 blocks with `io2` and a 16 MiB cache, one call each, in ms:

| Call | Cause | Before | After |
|---|---|---|---|
| `eth_getLogs`, 999 addresses with no logs | Each term's postings were read in turn; now on up to 32 threads | 5,527 | 199 |
| `eth_getLogs`, 999 wallets | The same | 6,676, for a timeout | 3,327, for 20,000 logs |
| `eth_getStorageValues`, 1,024 cold slots; at an old block | Read in turn; now as a batch is | 629; 1,911 | 25; 83 |

Still one read at a time: old blocks for `eth_getLogs` and `eth_feeHistory` (0.7 ms each), and a call's cold slots (4,000 take 2.4 s).

Skipping the replay when the traced transaction reads nothing in the write set looks cheaper, but is wrong: an earlier
transaction may change a slot that a later one restores. What remains slowest is `eth_call` at an old block, 17 ms against 6 at
the head, because each key is searched for in every later run of the index. A cold balance costs 85 µs of CPU, much of it
presumably in the hops to a pool thread and a disk thread; an asynchronous `View` would save one, and was not built.

## Metrics

The usual Prometheus exporter keeps every histogram sample until it is drained, so it needs an upkeep task. Ours is fixed
buckets of atomics behind the same `metrics` facade. Not measured against it.
