# The API server

**Problem.** A node takes up to 15,000 payments a second and three receipt look-ups for each, and nine nodes share one machine.
The same port serves calls, logs and traces that may each run for seconds. All figures are from a 32-vCPU machine that other
work kept busy (load average 20-250), so CPU per call means more here than latency does.

## hyper, not jsonrpsee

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

The server's threads answer only from memory. The rest goes to three bounded pools at nice 10, and subscriptions are cursors
rendered by one more such thread. One pool would let spinning calls refuse balances; `SCHED_IDLE` would let a starved reader
sit on a lock that the applier needs. Both were reasoned, not tried.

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

## The slowest methods

`scripts/time-api.mjs` on a 20 GB chain of 17,716 blocks. The changes are commits 36eadf6 and c67ec46:

| Method | Cause | Change | Before | After |
|---|---|---|---|---|
| `debug_traceTransaction` | Replaying the block's earlier transactions waited for the disk once per key, and would have timed out in a full block | Take old values from the block's write set, and find the other keys by running the transactions side by side | 106-122 ms; p95 414-609 | 21-23 ms; p95 36-53 |
| A receipt for an unknown hash, which a polling client asks for with every payment | Waking a pool thread only to ask filters that are in memory | Ask them first | 55-59 µs of CPU | 28 µs |

Skipping the replay when the traced transaction reads nothing in the write set looks cheaper, but is wrong: an earlier
transaction may change a slot that a later one restores. What remains slowest is `eth_call` at an old block, 17 ms against 6 at
the head, because each key is searched for in every later run of the index. A cold balance costs 85 µs of CPU, much of it
presumably in the hops to a pool thread and a disk thread; an asynchronous `View` would save one, and was not built.

## Metrics

The usual Prometheus exporter keeps every histogram sample until it is drained, so it needs an upkeep task. Ours is fixed
buckets of atomics behind the same `metrics` facade. Not measured against it.
