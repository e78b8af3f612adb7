# Reads at any block

**Problem.** A read at block N must be exact while later blocks are applied, and any past block must be served, without
slowing the newest reads or keeping much more per payment.

| Option | Cost | Source |
|---|---|---|
| A block suffix on each key | Newest reads slow from 7-11 to 12-16 µs | Trial before the design |
| A second table of old values | 62 bytes a write, so 310 a payment | The same |
| **Postings into the write sets** | 55 bytes a payment, transaction and log indexes included | A real `pay` run |

The two losers were throwaway trials, and their code was not kept.

The log already holds every old value. So the index says only "a key with this tag was written in this block", and the
value at N is the old value in the first such block after N, or else the newest value.

## Order

There is no lock across the state and no snapshot. The applier *stages* a block, then changes the state, then moves the
head; a reader takes the newest value, then searches the later blocks, a staged one included.
`reads_are_exact_while_blocks_are_applied` failed within 400 blocks both when we staged after the state change and when we
dropped the reader's last search.

Near the head the search is in memory: each recent block has a one-word-per-probe Bloom filter of its written keys. A
decoded payment takes 2 KB, so the 168 MiB kept hold about four seconds at 20,000 a second, and 1.4 s in a burst. That
memory is outside the `cache` setting.

## Measured

`experiments/block-format` (`history`): 102,000 blocks of 20 made-up payments over 4 M slots, reopened on the `io2`
model. 500 reads each, with every state value checked; two runs, on a machine two to three times oversubscribed.

| Read | Median | p99 | CPU |
|---|---|---|---|
| A cold slot at the head | 0.51-0.52 ms | 1.8-7.0 ms | 31-35 µs |
| 10 blocks old | 0.50-0.55 ms | 1.5-3.6 ms | 26-50 µs |
| 1,000 blocks old | 1.1 ms | 2.5 ms | 61-95 µs |
| 100,000 blocks old | 1.4-1.5 ms | 4.1-5.8 ms | 155-204 µs |
| An old transaction by hash | 1.1-1.3 ms | 3.0-4.6 ms | 123-210 µs |
| An unknown transaction | 3 µs | 6 µs | 2-3 µs |
| Listing one wallet's 40 or so blocks, in the whole chain | 4.2-5.6 ms | 7-14 ms | 270-380 µs |
| Opening the ledger (one each run) | 220-310 ms | | |

Only 256 blocks are in memory after opening, so the 1,000-block row pays for postings that a running node would not.

Known costs: an old read takes a disk read for each run of postings that it crosses, which grows with the logarithm of the
chain; it decodes a whole block for one value, 2 ms for 1,000 payments; and an unknown hash stops being free once the
filters outgrow their memory.

## Logs

A wallet's filter also names a token and an event that are in nearly every block. Intersecting whole lists would read all
of theirs. Each step instead reads 512 postings of every condition and follows the page that reaches furthest, so the
work follows the rarest condition. Topics are posted without their position, once a block, and the caller matches the logs.
