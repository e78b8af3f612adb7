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

An entry is 96 bytes (an account's long value and a slot's long key share a field), plus 12 of index, 4 of queue and 2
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

## On a live cluster

`forewarn bench --scenario eviction --seconds 3` at c606237, on a quiet machine, **misses its condition**. The hot set's hit
rate was 96.4% with `self`, 93.2% with honest hints and 95.2% under flood. No mode came near the 60,000 a second offered:
they managed 20,354, 26,973 and 22,921 with the scenario's 41 MB cache, where 1 GiB carries it. Neither was investigated.
Suspects: `hints` gives up to 14% of the cache to witness sums and `self` does not; and a store with 14 MB flushes and merges
all the time, and lacks filters.
