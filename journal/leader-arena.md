# An arena for a transaction's objects

## The problem

A `checkout` has about twenty objects, of 10 KB in all, that one of the leader's threads makes and another frees. mimalloc keeps free blocks in lists that run through the blocks themselves,
so each allocation waited for a line that another core had written. That was 7% of the preparers' samples, 11% of the executor's and 6% of the sealers'.

## Options

| Option | Verdict |
|---|---|
| An arena that a batch owns, with a lifetime on each job | Not built. A held job outlives its batch by seconds, and would have to be copied out. alloy's transactions and logs take no allocator |
| The allocator gives every small object of the path's threads from chunks | Tried earlier, for 8-22%. But a table that grows once keeps its chunk for good, so it had no bound |
| **The same, only inside `briefly`, from 64 MiB, and from the heap when that is full** | Kept. A job that waits pins its chunk and needs no copying. The worst that senders can do is to bring back the old speed |

`checkout` at 70,000 a second on [the rig](leader-cost.md#how-it-was-measured), in µs. Each is the median of three runs in turn.

| | All threads | Preparers | Sealers | Executor |
|---|---|---|---|---|
| Before | 57.2 (52.3-58.9) | 25.2 | 10.7 | 9.8 |
| With the arena | 52.5 (51.3-55.5) | 22.9 | 10.1 | 8.7 |

## What it costs

Up to 64 MiB, on huge pages, for objects that were in the heap before. Its unused end goes back to the system with the heap's freed memory. Each free is one atomic subtraction, which is 1.4% of the sealers' samples.
Counting frees in each thread first would save that, but an idle thread would then pin chunks.

## A wrong guess

With 12,000 under way everything grew slower, and I took it that the arena was full. One of 128 MiB changed nothing: mimalloc had 1.1% of the samples either way. Blocks had doubled in size, which is the likelier cause.
