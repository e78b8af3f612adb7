# The index leaves the store

**Problem.** 0.4.0 kept the postings of all history in the store, as a second table of its merge tree. A study of a long chain found:

- A checkpoint had no bound: 69-95 bytes a payment, or 120 GB a day beside 80 GB of state.
- Removing one file of 0.66 MB made a node fetch 1,399 MB.
- Old postings were written 4.1-4.5 times after 7.6 million payments, and more later. Each node's files differed, so none could go to a shared archive.
- An unknown hash would cost about 23 reads after a year.

[The format](../docs/formats/index.md) says what was built, and [another entry](statement-index.md) what is indexed. Options without figures of their own were reasoned, not built.

## Where a period ends

| Option | |
|---|---|
| With a segment of the log | Nodes cut those in different places |
| A fixed number of blocks | A block has from 200 bytes to megabytes |
| Where the running total of bytes crosses a multiple of a power of two, chosen by each node | The bounds nest, and need no entry in the log. But nodes with other settings would have other pieces |
| The leader logs each bound | An old chain has none, so it would need a second rule |
| **A size in the cluster's state, 1 GiB until a leader orders another** | One rule for old and new blocks. A default cluster logs nothing |

The size is four segments, and not the 8 GB first proposed. With summaries, more periods cost little; a lost piece costs seconds; and segments of 1 MiB give tests periods of 4 MiB.

**Runs know nothing of periods.** The first plan had the applier cut them. But a node that has just copied a store does not know how full the current period is until it has
read all before. So each block posts its length, and the freezer finds the bound in the runs, and takes from each run only its period's blocks. The applier and the rebuild write the same kind of run.

## An unknown hash

Thirty days at 20,000 a second are 52 billion hashes in 26,000 periods. At 2 bytes each, filters would take 100 GB. So the reads are the number of structures on disk.

| Option | Reads | Written for each hash |
|---|---|---|
| Ask each piece | 26,000 | Once |
| Tiers of eight | About 17 | 4 times |
| One table, rewritten whenever the filters are full | 1 | 3,250 times: 290 MB/s |
| Buckets that are appended to in place, in two tiers | 2 | A page for a few hashes, with torn writes to mend |
| Two tables, merged as below | 2 | About 76 times |
| **Three tables, sized by the count's sum of binomials** | 3 | At most 26 times: 117 bytes, or 2.4 MB/s |

The aim was one read, and it is missed: that would cost a node more writing than all its payments do. The three tables need no span: after a year it is still three reads, and about 60 rewrites.
While the largest is merged, which takes about half an hour at 30 days, its three inputs and up to two newer tables were all read.
So now the two smaller inputs are joined first, and newer periods share one table until the large merge ends. A model of merges that take time (`cover.rs`) gives three reads at every moment of 30 days and of a year,
if the newest 30 periods have filters, as with a cache of 4 GB. Each hash is written at most 27 times in 30 days. Two tables at rest would have cost 76.

A table takes one read because a hash's page follows from its tag. A B-tree's fences for 235 GB would take 1.1 GB of memory.
Tags are keyed with the salt, so no client can aim at a page. Buckets are nine tenths full, and one that overflows goes on in the next page, which the same read brings.

`hashes_cost`, with periods of the real size, the default memory and 20,000 searches each:

| Hashes, in millions | 14 | 30 | 46 | 78 | 94 | 126 | 158 |
|---|---|---|---|---|---|---|---|
| Reads | 0.005 | 2.005 | 1.005 | 3.004 | 1.005 | 3.004 | 3.005 |

The 0.005 is the filters' mistakes. A summary takes 4.5 bytes a hash. One unknown hash in 11,000 matches a fingerprint after 30 days, and then reads a piece and a block in vain.

**Other tags need summaries too.** We first meant to summarise only hashes. But an old value is found through the *next* write of its key, which for a cold key means asking every later period.
They are several times as many as hashes and seldom looked for in vain, so they use tiers of eight.

## Against 0.4.0

`index_cost`, and the same program built on 0.4.0, each applied one log of 1.2 million `checkout`s of 100,000 wallets. They ran alternately, three times each, with a 1 GiB cache, on a machine
two to four times oversubscribed. The period was 512 MiB, so that one was frozen.

| For each payment | 0.4.0 | Now |
|---|---|---|
| The index on disk, bytes | 76, 82, 81 | 56, 55, 55 |
| Written to the index, bytes | 170, 151, 151 | 139, in a fourth run |
| The applier's CPU, µs | 2.69, 2.84, 2.90 | 2.71, 2.97, 2.85 |
| CPU of the store's and the index's threads, µs | 4.05, 3.68, 2.68 | 4.23, 4.89, 5.23 |
| Reads: an unknown hash; an old hash; an old value | 0.00; 1.00; 1.00 | 0.01; 1.03; 1.10 |
| Reads for all of a payer's transfers | 7, 16, 14 | 10, 9, 9 |

The index is smaller although it holds more, because fingerprints went from 61 bits to 44 or 49, and from varints to an Exp-Golomb code. Those two were not measured apart.
The threads behind the applier take about 1.3 µs more, which is about 1% of a node's CPU for a payment.

That table flatters the long run, since it has no summary yet, and its few wallets repeat within a period. Smaller periods stand in for more wallets:

| Period | Piece | Summary of hashes | Summary of other tags | Reads: an old hash; an old value |
|---|---|---|---|---|
| 64 MiB | 64, with the runs | 4.3 | 22 | 2.0; 3.0 |
| 4 MiB | 80, with the runs | 5.7 | 38 | 2.1; 3.1 |

So with no archive a node keeps 90-120 bytes a payment, where 0.4.0 kept 70-95. On paper it writes about 400 at 30 days, where 0.4.0's tiers would write about 600.

Making the whole index from the log took 6.3-6.5 µs of CPU a payment, so a default period is about 13 s of CPU, on up to four threads.

## Trust, without a manifest

0.4.0's postings also tied the store to its chain, and judged the log's old blocks. The store's manifest now has its last block's hash. The index counts only as far as it leads there, so it can go on judging.
A manifest for the index would have been one more thing to lose, so each file says what it covers, and a start walks back from the head.

- If the index flushed by itself, a start would have to read up to a buffer's blocks from before the store's position, and those may be in an archive that is away. So each save of the store flushes the index first.
- A piece that was ahead of the store after a crash would have to be frozen again. So the store is saved first.
- Where the index is lacking, the log's entries pass unjudged between peers. Otherwise a damaged segment and its lost piece would each wait for the other. Clients get an error.
- A long gap is filled from its start, so that periods freeze as they come. Filling backwards would check each block at once, but pile up every run until the end. Only the newest 16,384 blocks go first.
  If the blocks do not lead to the gap's far end, nothing before it is served.

The process tests' helper that cuts five logs unevenly failed once the log had one more small entry: entry 22 was then in all five spoilt files, so no copy was left. It now asserts that there is one.

## What is left

This list is as it stood then. [Old history](old-history.md) took up all four.

- **A new node rebuilds the index, and so does the first start after an upgrade.** On this busy machine that ran at 40-100 MB of log a second. Until it ends, old and unknown hashes get an error. Pieces are equal on all nodes, so they could be fetched.
- **Summaries are local, and grow with history**: 235 GB of hashes and 1.1-2 TB of other tags for 30 days. They are the same bytes on every node too. For a bounded disk the large ones must go to the archive, and the hashes need a span.
- A summary is one file. Merging it needs its size in free room, and one bad page has all of it made again from its pieces. Past 512 periods, searches fail meanwhile. Cutting it by ranges of tags would bound both.
- `history_blocks` no longer drops the postings of keys, since a piece cannot depend on a setting. They sort last, so that a period without write sets can drop them.
