# What a page of a statement costs

**Problem.** A wallet's last 50 payments took up to 16 calls, and a node served 120 such statements a second. The need is 2,000 pages a second on a node, and the aim 10,000.
[The index](statement-index.md) names an account's blocks. But at full load a block is one zstd frame of about 100 payments and 67 KB, and a consumer has one payment in it.

## Options

The floor for rows that lie apart is one read each, after one for each table of the index and each direction. Only the first and the chosen option were built.

| Option | For 50 rows in 50 blocks | Costs a payment | |
|---|---|---|---|
| Decode whole blocks | 3.3 MB, and 12-17 ms of CPU | Nothing | |
| A decoder that skips hashes and the write set, as first planned | The same bytes, and about 5 ms | Nothing | 2,000 pages are 6.7 GB/s, and the disk has 4 |
| Blocks of many small frames, and a place in each posting | 50 small reads | Bytes in the log, on the wire and in the archive | It changes two formats, and helps no old block |
| A second merge tree of rows, sorted by account | About 10 reads | 1-2 µs and about 1 KB written, on every node | The only one that reaches 10,000 for consumers. A filter by token needs a third |
| Write each block's transfers in buckets as it is applied | 50 small reads | About 400 bytes written, on every node | No cold start |
| **The same, when a page first has to decode that block** | 50 small reads | Nothing | |

At 2,000 pages a second, tens of thousands of rows are read for each 200 new blocks, so nearly all are hits. A node that serves no statements writes nothing.
Since it is only a cache, it has no format to keep, no recovery, no fsync and no name: a bad checksum is a miss. Logs with any other indexed argument are filed the same way, by that topic.

## Measured

`statement_cost`, on real `checkout`s in blocks of 117, with direct reads. The machine was five times oversubscribed, and a direct read cost 45-60 µs of CPU there, so the counts say more than the times. Pages are of up to 50 rows.

| Chain | Account | Rows | The index alone: reads, µs | Whole blocks: KiB, µs | First time: µs | From the cache: KiB, µs |
|---|---|---|---|---|---|---|
| 0.33 million payments, much of it in memory | A payer | 39 | 16, 749 | 745, 4,848 | 8,729 | 131, 1,486 |
| | A shop | 8 | 18, 799 | 302, 2,820 | 1,915 | 95, 1,411 |
| | The treasury, which is in every payment | 48 | 10, 575 | 51, 736 | 732 | 44, 679 |
| 2.6 million | A payer | 48 | 5, 316 | 1,050, 6,098 | 12,609 | 121, 1,074 |
| | A shop | 26 | 6, 345 | 1,568, 8,859 | 17,008 | 149, 1,210 |
| | The treasury | 49 | 4, 280 | 71, 582 | 593 | 22, 268 |
| | The treasury, half the chain back | 48 | 2, 119 | 109, 741 | 1,081 | 41, 400 |

From the cache a page costs 35-60 µs for each 4 KiB read, as the index's reads do, so it is at the floor of this design. The small chain is dearer because its index had more runs.
A miss costs twice what decoding alone does: it also starts threads, deals the buckets and writes them.

On a running cluster, with blocks mostly in memory, 200 pages a second of 16 rows took 10 reads and 0.52 ms of their pool's CPU each.

So 2,000 pages a second take one to three cores and up to 60,000 reads. **10,000 is out of reach for consumers** on eight cores and 256,000 operations, and within reach for busy accounts.
The rate and its p99 beside 20,000 payments a second were not timed here: `bench --statements` does that.

## Cursors

A cursor is a block, an offset in it and the block's hash. The offset is the log's index above a number that sorts ether before its transaction's logs. So a client can make one from any log that it has, and logs need no new field.
A count of matches, which filters use, would have tied it to one filter. The hash costs one read of the index, and turns a forced start into an error where it would have been a gap.

A page that has rows ends where the archive begins. Going on would give full pages, but put every quiet wallet's first page on the archive's eight threads.

A filter for `Transfer` and an account seemed not to need the event's own postings. The index's test showed that it then opens the account's blocks of ether in vain, so they are left out only for a single token.

## What is left

- The index's tables are asked in turn, which is most of a page's wait.
- The cache is empty after a restart, and its 4 GiB for each GiB of `cache` hold about eight minutes of `checkout` at 20,000 a second. Older rows cost a miss each.
