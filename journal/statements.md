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

## Past a node's capacity

On nine machines, with a `cache` of 50 MB, 2,000 pages a second of 31 transfers fell ever further behind. An earlier build had served that rate with pages of 9.
The report's "0 pages/s" was [the generator's error](bugs/T-backlog-reads-as-no-pages.md). Two questions were left: had a page become dearer, and does an overloaded node serve less?

These are a whole node's CPU and disk operations for each page, over HTTP, on an idle cluster of four with 10,000 wallets. The machine was up to ten times oversubscribed, and blocks had only 12 to 33 payments.
The later build could not open the earlier's folder, so the chains differ, and so do their indexes. Where there are two times, they are of two runs.

| Build, chain | Case | Rows | Blocks decoded | Operations | CPU, ms |
|---|---|---|---|---|---|
| 16e653a4, 0.11 million payments | `limit` 9, warm | 7 | 0 | 19 | 1.0, 1.0 |
| | `limit` 50, warm | 34 | 0.15 | 39 | 1.7, 1.7 |
| | Just restarted | 36 | 9.5 | 57 | 11.4, 11.6 |
| cf07feb1, 0.11 million | `limit` 9, warm | 7 | 0 | 6 | 0.5, 0.5 |
| | `limit` 50, warm | 32 | 0 | 19 | 0.9, 0.7 |
| | Just restarted | 31 | 12.5 | 45 | 13.5, 11.3 |
| cf07feb1, 0.49 million | `limit` 9, nearly warm | 8 | 0.2 | 18 | 1.2 |
| | `limit` 50, nearly warm | 36 | 0.85 | 36 | 2.5 |
| | The same with a `cache` of 16 MiB, too small for the chain | 36 | 4.7 | 50 | 6.5 |
| | Just restarted | 38 | 9.0 | 51 | 12.0 |

Nothing shows that a page became dearer: a decoded block costs about 1 ms in both, and the code of the index, the cache and the pool did not change. A full page costs up to twice a short one, and a cold one five times that or more.
At 400 bytes a payment, a `cache` of 50 MB keeps 25 s of `checkout` at 20,000 a second, which was that run's warm-up. So misses are the likely cause there. They were not counted in that run.

With the small cache, 64, 1,000, 4,000 and 12,000 connections asked without pause for 14 s, and waited 1 s after a refusal. The node served 278, 285, 553 and 460 pages a second, as the machine's other load allowed, for 5.3 to 5.8 ms each.
From 1,000 on it refused the rest with `server busy`, in 1 to 17 ms at the median.

## Cursors

A cursor is a block, an offset in it and the block's hash. The offset is the log's index above a number that sorts ether before its transaction's logs. So a client can make one from any log that it has, and logs need no new field.
A count of matches, which filters use, would have tied it to one filter. The hash costs one read of the index, and turns a forced start into an error where it would have been a gap.

A page that has rows ends where the archive begins. Going on would give full pages, but put every quiet wallet's first page on the archive's eight threads.

A filter for `Transfer` and an account seemed not to need the event's own postings. The index's test showed that it then opens the account's blocks of ether in vain, so they are left out only for a single token.

## What is left

[Account tables](account-tables.md) have since taken over transfers on a node that serves many pages. For other pages:

- The index's tables are asked in turn, which is most of a page's wait.
- The cache is empty after a restart, and its 4 GiB for each GiB of `cache` hold about eight minutes of `checkout` at 20,000 a second. Older rows cost a miss each.
