# Look-ups beside payments

**Problem.** On nine machines, one call in each request with five look-ups had a p99 of seconds, and a storm of twenty look-ups took payments to 544 ms. Nobody knew whether the nodes or the generators were the cause.

**Method.** Four nodes ran on one quiet 32-core machine, with thin LTO and 300 MB of state. One follower was held to eight cores and got its share of the load, and two others got the rest of 20,000 payments a second.
CPU and wake-ups are each thread's `schedstat` over 6.5 s. Old and new ran three times in turn. There was no tunnel, and no stolen time.

## What was found

1. **A follower carries its share of both rows, and did before.** At 5,000 payments and 25,000 single look-ups a second, p99 was 28-32 ms, on 3.8 of its cores.
2. **But there was a cliff.** Memory holds about 90,000 payments, or 2.2 s at 40,000 a second. A look-up that came later read and decoded its whole block, at 40 times the cost. So look-ups that once fell behind never caught up.
   A profile of nine robbed machines showed it: that pool took 21% of a follower, and the API 8%. Wallets that poll after 4 s would always be past the cliff.
3. **A payment waited behind every read on the API's threads,** on its way in and on its way out. [The level](read-level.md) did nothing, since there was one client.
4. **The generator chose its threads without counting batched look-ups,** so one thread read 105,000 receipts a second, at about 8 µs each. And slow look-ups could take every connection from the payments.
5. **The storm had never had old hashes,** and look-ups were not timed.

A wrong guess: that the tunnel could not move a generator's packets. The generators were 70% idle, and the tunnel took 7% of a follower.

## Costs and floors

The floors are reasoned, from [the API's rig](api-cost.md), whose caches are hot.

| A call | Follower's µs | Wake-ups | Disk reads | Floor | The gap |
|---|---|---|---|---|---|
| In a request of its own | 39-41 | 0.1 | 0 | 10 | Over half is the kernel, and a fifth is waking a thread, which on loopback includes the client's. The rest is flat |
| A recent receipt, in a batch of 16 | 10 | 0.05 | 0 | 3 | Two fifths is the kernel. No function of ours is over 3% |
| A receipt from its block in the log | About 450 | 7 | About 2 | 60 | Waking threads, and zstd. It assumes that seven in ten of the old look-ups had left memory |
| A receipt from the cache | Not timed alone | | 1 | 8 | |

A look-up that finds its receipt asks no other node. One that finds none waits for the leader's head, and all that wait share one question.

## What each change gave

| Change | By itself |
|---|---|
| **Reads queue behind payments** (`rpc/src/read_queue.rs`) | Under 400,000 look-ups a second, about twice what two threads serve, payments' p99 went from 1,560, 1,235 and 1,198 ms to 26, 27 and 30. The look-ups paid: 22-51% were answered, against 55-74%. They waited longer, and so probably more went over the cliff |
| An old receipt's block is decoded without its write set, and a ring of links spares a read of the index | That pool went from 2.03-2.20 cores to 1.64-1.73, for 5,000 look-ups of any earlier payment a second. We had hoped for half. The rest is seven wake-ups, and zstd |
| An unknown hash is searched for again only in the new blocks, and the head's number takes no lock | The API went from 0.97-1.00 cores to 0.90-0.94 in the storm, with the queue's own cost in that |
| **A cache on disk of the last minute's receipts** (`ledger/src/receipts.rs`) | That pool went from 0.89 cores and 12,000 wake-ups a second to 0.14 and 2,000, and clients' disk operations from 5,300 a second to 3,300. The load was 4,000 old look-ups a second beside 11,000 payments. The disk's threads now do the reads, and took under 0.12 each. One run each, on a busy machine, without LTO, and with other changes between the builds |
| Three API threads on eight cores, not two | Not measured by itself. Two were 60% busy at a follower's share of 40,000, and the level begins at 70% |
| The generator reads receipts with a parser of their one layout, and falls back on the general one | 0.41 to 0.24 cores for 52,500 receipts a second, with the same checks. One run each, on a busy machine, without LTO |

## With all of them

One run each, at a load of 35-40 from other work, with no LTO and nothing held to any cores.

- **The storm,** with four old and four unknown of its twenty: payments' p99 was 33 ms. Every look-up was answered, with p99 45, and the pool took 0.25 cores.
- **A follower's share of 80,000 in single calls,** with no other load: payments' p99 was 42, but look-ups ran a second late, and 8% were still waiting at the end. The three API threads took 2.3 cores.
  With two threads and no cache it went over the cliff: 5% of look-ups were answered, and p99 was 106.

## Not built

| Option | Why |
|---|---|
| Move batches of reads to the low-priority threads | They would often lose their core while they held the lock on the recent blocks, which the applier needs |
| A level for a lone client too | It leaves the threads 30% idle, and reacts in 100 ms. The queue does neither |
| Keep receipts compactly in memory | Three times the window, which is still 7 s |
| Write every receipt to the cache as its block is applied | Every node would pay for it at every rate, whether or not anybody asks |
| Cache the receipts of any block that is read | Look-ups all over history would write hundreds of megabytes a second beside the log, and hit nothing |
| The generator compares a repeated receipt by a hash of its text | The new parser leaves under 1 µs to gain |

**What remains.** The benchmark's old hashes are from its own run, so in a short one all are in the cache. A receipt older than a minute, or than the ring's 800 MB, still costs its whole block. One client gets about 12,000 of those a second from a node (reasoned), and then `server busy`. Only a log that can be read by the row would change that.
