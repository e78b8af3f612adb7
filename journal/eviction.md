# Eviction, and what an entry costs

**Problem.** Followers choose what the leader prefetches, and may be wrong or hostile. Whatever they send, the hot
set's hit rate must stay within one point of its rate without hints.

## Policies

`experiments/eviction` runs the real cache and three textbook rivals of the same 276,000 entries. Each payment uses two
hot keys and three that never return. A flood adds useless prefetches to each payment; a repeating one draws them from
twice the cache's size, so that they look popular. Hit rate of the hot keys, in percent, over the second half of 1.5 M payments:

| Hot set | Policy | No hints | Right hints | Flood of 4 | Of 32 | Of 32, repeating |
|---|---|---|---|---|---|---|
| Uniform, half the cache | LRU | 60.5 | 60.5 | 37.2 | 10.3 | 12.6 |
| | S3-FIFO | 99.8 | 100.0 | 99.7 | 90.5 | 10.7 |
| | S3-FIFO, a hint is no reuse | 99.8 | 100.0 | 99.7 | 90.5 | 24.1 |
| | **Kept** | 99.7 | 99.7 | 99.8 | 99.8 | 99.8 |
| Zipf(1), 20 times the cache | LRU | 62.5 | 62.5 | 57.9 | 48.1 | 49.6 |
| | S3-FIFO | 69.3 | 70.9 | 68.9 | 64.2 | 53.0 |
| | S3-FIFO, a hint is no reuse | 69.3 | 70.9 | 68.9 | 64.2 | 57.2 |
| | **Kept** | 69.2 | 69.2 | 69.3 | 69.3 | 69.2 |

Not counting hints as reuse is not enough. S3-FIFO's ghost queue remembers every dropped key, so a flood pushes the
honest ghosts out, and a repeated hint walks into the main queue through its own ghost. The kept policy makes ghosts
only of keys that execution used. It gives up 1.7 points to S3-FIFO on Zipf traffic with right hints, where counting the
hint as a use promotes keys sooner.

## Entries

At first an entry was 96 bytes (an account's long value and a slot's long key share a field), plus 12 of index, 4 of queue and 2
of ghost. The index is linear probing with backward shifts: a table with tombstones must stop to rehash under endless
eviction (reasoned, not compared). With a budget of 680 MiB and no code, the cache counted 637 MiB and the process grew
by 639. The rest is code's sixteenth, which is kept apart because an entry array never gives memory back.

| On one thread, the machine's load average between 8 and 55 | Time |
|---|---|
| `resident`, among 1,000 keys | 68-81 ns |
| `resident`, among 100,000 or 4 M keys, each look-up waiting for the last | 460-580 ns |
| Fetch, evict, fill and use | 1.1-1.5 µs |

The aim was 100 ns, and only keys in the CPU's caches meet it. Any other look-up is two dependent misses to memory.
The lower figure of each pair is with huge pages.

### From 114 bytes to 82

Over half of that entry was its key. It is now 64 bytes, one line of the processor's cache, and the same memory holds 39% more.

| Option | Bytes, with index and queue | Verdict |
|---|---|---|
| The whole key (commit 0d614c1; the times above) | 114 | Exact, and always two cache lines |
| Contracts' addresses and code hashes in a table of each shard | 90, or about 180 when each wallet is a contract | Worse than before on a plausible workload (reasoned) |
| Short values inline, long ones in a second entry | 82, or 164 for a slot that holds a hash | The same (reasoned) |
| **128 bits of keyed SipHash in place of the key** | 82, or 164 for an account with code | Kept. A look-up errs with chance 2^-104, far below a witness's 2^-64 |

SipHash is dearer than the hash that it replaced, so a batch of look-ups hashes each key once. I estimated under 1 µs a payment
on the leader, and did not time it alone.

`experiments/eviction`, run with `pay`, plays that workload's keys on the real cache. The oracle sends each wallet's keys to the main
area at their first use, which bounds what learning "this position in this call returns" could gain. Misses a payment:

| Size | Payments | 114 bytes | 82 bytes | 82, with the oracle |
|---|---|---|---|---|
| A tenth of Quillmark | 0.6 M | 3.17 | 3.04 | 2.91 |
| | 4 M | 2.87 | 2.67 | 2.64 |
| The `eviction` scenario, `hints` | 0.8 M | 3.19 | 2.98 | 2.90 |
| The same, `self` | 0.8 M | 3.09 | 2.86 | 2.78 |

The oracle only learns sooner, so it was not built. The last two rows showed my wrong guess: that with smaller entries the hot set
would fit in both modes, and their gap would close. `pay` has no edge to its hot set. A seldom-used wallet is about as warm as a busy
wallet's records, so every megabyte keeps buying hits.

## On a live cluster

`forewarn bench --scenario eviction` first gave 96.4% for `self`, 93.2% with honest hints and 95.2% under flood (c606237), and
carried only 20,000-27,000 of its 60,000 a second. There were three causes, and none was a prefetch.

1. **The store could not keep up** in 14 MB ([small-store](small-store.md)).
2. **Latency changed the traffic.** A sender has one payment undecided at a time, so under overload the busy wallets are skipped and
   the draw flattens. One run fell from 98.7% at 25,000 a second to 94.1% five seconds later, at a p99 of 650 ms. Runs also filled
   their caches for different times. They now share one preamble, and must carry the rate.
3. **Witness sums take 4 MiB of the 41 MB**, in `hints` mode only, whether or not a hint ever arrives.

| At 60,000 a second (5a5da06) | Sums | Hit rate | p99, ms | An earlier run |
|---|---|---|---|---|
| `self` | No | 100.1 | 66 | 98.9, at p99 92 |
| Honest hints, `--witness-share 0` | No | 100.7 | 36 | |
| No hints (`--hint-fault missing`) | Yes | 98.9 | 48 | 98.8 |
| Honest hints | Yes | 99.0 | 51 | 98.7 |
| Flood | Yes | 98.4 | 69 | 98.0, at p99 228 |

The rate counts all hits over all uses but the three records', so hits on busy wallets' records can take it past 100. Sampling the
counters moves it by a few tenths.

So with equal entries, hints cost nothing and a flood half a point. **Against `self` the default misses the one point**, by 0.1, and by 0.7
under flood. That is the price of the sums, about 0.07 cold reads a payment. Three ways to avoid it were only reasoned:

| Way | Why not |
|---|---|
| Keep sums in `self` too | It only weakens the rival |
| Half as many sums | Witnesses double in size, and at this scenario's size pass the largest useful bucket |
| Load the sums only when the disk is pressed | A burst would wait seconds for them, and entry tables would have to shrink |

## Who pays for the sums

`eviction` compares with `self` too, which keeps no sums and so has a sixth more entries in its 41 MB. Taking the sums out of
the store's third instead (38f3822) made the entries equal, and was worse. With a quarter less memory the store no longer carried
60,000 a second: 56,317 with honest hints and 54,496 under flood. The hit rates of those overloaded runs were 98.6 and 96.8,
against 98.9 for `self` and 100.0 with hints missing. One run, reverted in the next commit.

## Sets of sixteen

For [readers](readers.md) without locks, the same policy now runs inside each set: one way of staging, a clock over the other fifteen, and 32 one-byte ghosts. An entry takes 68 bytes, where it took 82,
and an account with code takes one entry. `experiments/eviction` at 793cb63 (16 ghosts), with 462,000 entries, gave these hit rates for the hot keys:

| Hot set | Policy | No hints | Right hints | Flood of 4 | Of 32 | Of 32, repeating |
|---|---|---|---|---|---|---|
| Uniform, half the cache | S3-FIFO | 97.9 | 99.4 | 97.8 | 77.6 | 10.7 |
| | **Sets** | 98.1 | 98.1 | 98.0 | 98.0 | 97.9 |
| Zipf(1), 20 times the cache | S3-FIFO | 68.5 | 70.0 | 68.0 | 63.6 | 54.3 |
| | **Sets** | 68.7 | 68.7 | 68.7 | 68.6 | 68.6 |

Run with `checkout`, it plays that workload's keys at a tenth of the nine-machine test. Misses a payment, in the stretch that ends at each count of payments:

| Cache | Bytes | 150,000 | 400,000 | 1 M | 2 M |
|---|---|---|---|---|---|
| Shards (eb74cb0) | 29 MB, beside sums of 0.14 | 7.98 | 7.72 | 7.41 | 7.16 |
| Shards | 22.3 MB, beside sums of 0.28 | 8.17 | 7.86 | 7.58 | 7.38 |
| Sets, 16 ghosts | 22.3 MB | 8.01 | 7.73 | 7.45 | 7.25 |
| **Sets, 32 ghosts** | 22.3 MB | 7.96 | 7.65 | 7.38 | 7.27 |
| The same | 29 MB | 7.82 | 7.53 | 7.20 | 7.04 |

So the smaller entries about pay for the larger sums. Either cache goes on learning for a million payments after it is full, which at full size is minutes.

## The gap to `self` is the sums' memory

On nine machines, with `pay` and the scenario's 41 MB, the hit rate was 102.0 for `self`, 97.8 with no hints, and 98.0 under flood. So hints do no harm, and the sums' 8 MiB cost four points.
`experiments/eviction pay` gives the price of each way out, as misses a payment after 800,000 payments. A point is 0.03 of a miss, though the live workload shows half of these gaps.

| Design | `self` | `hints` | Gap |
|---|---|---|---|
| As it is | 2.73 | 2.99 | 0.26 |
| Sums of 4 MiB, so witnesses of twice the size | 2.73 | 2.85 | 0.12 |
| Sums of 2 MiB | 2.73 | 2.79 | 0.06 |
| An oracle that admits every wallet's key at its first use | 2.68 | 2.95 | 0.27 |
| Entries of half the size | 2.31 | 2.52 | 0.21 |
| Both of those | 2.25 | 2.46 | 0.21 |

No policy and no size of entry closes the gap, since `self` gains as much from each. Only smaller sums narrow it, and halving them costs the leader about 5 µs a payment in
[witnesses](witnessed-hints.md#tokens) to save 0.3 µs of misses (calculated). Two more ways were only reasoned:

| Way | Why not |
|---|---|
| Take the sums from the filters' room, and leave the write buffers theirs | That room is smaller than the sums, and a follower without whole filters reads every run for each witness |
| Count the first few MiB of sums against the 1 GiB beyond the cache | It passes this scenario, and changes nothing at a real size |

**So the condition against `self` stays missed.** The sums pay for themselves: at 60,000 a second the leader took 72 µs a payment with witnesses, and 89 without hints.

0.5.0's gap is nine points. [Prints](one-read-witnesses.md) took half of the entries' memory that the sums had left, which would explain the other five. That is read from the sizes, and was not run.
