# Answering for history that a node has dropped

**Problem.** [Archives](archive.md) held every block, but nothing could leave a node. The index was searched only on its disk, where it grew by 90-120 bytes a payment: 60 TB a year at 20,000 a second.
A new node made it from a log that it would no longer have. And a read that fell back to the archive held one of the API's few threads for up to 2 s a request.

[The manual](../docs/history.md) and [the format](../docs/formats/archive.md#summaries) say what was built. Options without measured figures were weighed on paper.

## Who waits for an archive

Any job may find, deep inside, that it needs the archive: an `eth_call` at an old block does so at its first cold key.

| Option | |
|---|---|
| Choose the pool from the request's block number | A hash, a nonce or a filter does not say where it leads |
| The thread leaves its pool while it waits, and another takes its place | There can be no queue, since each waiting job is a thread. A batch of a hundred old receipts would be mostly refused |
| **No thread may wait unless it has leave. The job fails at once, and runs again on threads that have** | It does its local reads twice. The check is at the storage, so payments, starts and code that is yet to be written are safe without knowing of it, and cached reads need no second run |

The first version missed every call that goes through `Api::work`: logs, traces and `eth_call`. Their error was wrapped in an `Ok` beside their memory, so the pool never saw it, and clients were told to retry for ever.
The unit test used the pool directly. The first test on trimmed nodes found it.

## Searching 300,000 periods

A year's summary of tags is some 15 TB. A resent transaction has 12 requests, of which up to eight go to the seals, the piece and the block.

| Option | Requests to find a nonce's period | Written for each posting | |
|---|---|---|---|
| The node's tiers of eight, uploaded | About 21 tables, of 3 each | 6 times | |
| Each period carries a slice of the summary of the group before | Hundreds | Twice, and kept for ever | It needed no new job and no deleting, which made it tempting |
| A daily list of each sender's last nonce, bisected | 9, and then that day's 860 periods | Once | It helps nonces alone. Wallets would need something else too |
| **At most four summaries, sized by a sum of binomials** | 4, and most often 1 | 24 times in the first year | |

- **Shards.** One file of 15 TB could not be resumed or mended. A shard is a few megabytes, and a batch of 64 is one job, confirmed by a second node like a period. Smaller work goes first, so a merge of days holds up no new period.
- **No catalogue.** Digests for millions of shards would take two more requests to reach. So a shard is named by its periods, its chain and its number, which also seed each page's CRC-32. That is the check that the node's own disk gets, and weaker than a block's BLAKE3.
- **Nonces are in buckets**, and all of a summary's shards have as many, so their page follows from the cluster's state. Their fingerprints went from 44 bits to 50: a year's search met a false one 3.6% of the time, at about six requests.
- **A backlog** is merged in tiers of eight first. For a year that writes each posting under 8 times. A cluster that is restored from an archive inherits its summaries instead.

## The span of hashes

The three local tables stay as they were, cut off at the span, and one is rewritten once an eighth of all is stale. They are not stored in the archive. A new node reads the pages of hashes from each piece,
6.5 bytes a hash in place of 4.5, and that saves 4.5 bytes in every archive for ever. One read for an unknown hash is still [missed](index-by-period.md#an-unknown-hash): it takes three.

The span starts with the last period that ends *before* it. So a node's own files prove that it is whole, and a start with the archive away can say `null`.

A node's summary is still one file, but a bad page no longer condemns it. Cutting it into files by range was the plan. It was simpler to go on serving from the sound pages, and to copy them around the tags that are read from the pieces.

## Dropping write sets

| Option | |
|---|---|
| Store periods thin from the start | A restore applies the write sets after its checkpoint |
| Seals name both forms | Every node would compress every block twice more, and a new zstd would change seals |
| **A thin object is named by the full one's digest, and has a hash keyed with that** | Seals never change, any old period can be thinned, and whatever copies an object takes either |

A thin piece is the full one cut short, since keys sort last. So its pages keep their places and checksums.

## Figures

Four processes with periods of 256 KiB, on a folder and on SeaweedFS (`cli/tests/history.rs`), and the index alone with 1,110 periods (`index/src/tests/archived.rs`):

| | Must | Seen |
|---|---|---|
| Requests for an old receipt by hash: just after a start; later | 12 (aim 4) | 5; 4 |
| For a resent transaction from before the span | 12 (aim 4) | 2-4, with some seals cached. 12 at worst after a year, on paper |
| Of the index's alone for any nonce, with four summaries | | 5 at most |
| For an unknown hash | None | None |
| The node's index, at ten times the history | 1.2 times | Within that, at its peaks |

Bytes for a `checkout`, by `archive_bytes`, with periods of 8 MiB. A period of 1 GiB was too much for a shared machine, so fewer wallets stand in: 12,000 repeat within one as 1.5 million would, and 300,000 as 38 million.

| Payments a block, with 300,000 wallets | 2 | 5 | 11 | 19 | 42 | 78 | 147 |
|---|---|---|---|---|---|---|---|
| Block | 745 | 634 | 575 | 555 | 538 | 538 | 531 |
| Thin block | 343 | 255 | 213 | 194 | 177 | 170 | 168 |

| Wallets | Piece | Summary | In all, at 78 a block | Thin piece | Thin summary | In all |
|---|---|---|---|---|---|---|
| 12,000 | 54 | 19 | **611** | 37 | 12 | **219** |
| 300,000 | 85 | 49 | **672** | 64 | 27 | **261** |

So 650, and 230 when thin, are met with the benchmark's wallets, and **missed as measured with Quillmark's**. That index was made from blocks of 13 payments, and a summary of five small periods.
Larger blocks save 2.6 bits a posting, and real periods 7 bits in a summary, which on paper gives 640-655, and about 245. What is left to try is one tag for a transfer in place of two.

It was later measured at the real size: 30 million wallets, and one period of 1 GiB with 2.1 million payments.

| | Log | Piece | Summary | In all |
|---|---|---|---|---|
| Whole, as the log holds it | 522 | 63 | 30 | **615** |
| Thin, in blocks of 44 | 171 | 35 | 15 | **221** |

So both are met. The stand-ins had been too harsh. This summary was of one period, and a year's was not made.

`upload_rate`, for one period of 500 MB, in MB/s. A period is stored and then read back, so the two add up. 120,000 a second need 80, and `upkeep.copy_rate` allows 105. One object at a time would give 29 in the last row, on paper.

| | Stored | Read back | Both |
|---|---|---|---|
| A folder | 607 | 979 | 375 |
| SeaweedFS | 131 | 550 | 106 |
| 30 ms a request, and 60 MB/s a connection | 224 | 256 | 119 |

Merging shards takes 12 ms of CPU a megabyte. Two nodes each do it 24 times, so on paper a payment costs the cluster 20 µs for each archive, and 2.5 KB of reads from it. At 40,000 a second a batch must take
under 4 s, which six threads should manage, with little to spare. That rate is **not measured**.

## What went wrong

- A search of a range for a block's hash asked the archive's summaries, which have no hashes, and so said "none". The model test found it at once.
- The stretch for archived periods was made even when empty, and moved the next one's start back. Answers were right, and every unknown hash took a fourth read.
- Deleting a merge's inputs came before all else, and kept new periods waiting. It now takes its turn by size.
- A new node first took all the archive's periods for frozen, and so threw away the index that it had just made of its own log. It now takes only those that reach its base.
- While no archive counted, as in an outage, a node concluded that it should hold every hash again, and refused unknown ones. The test of an outage had missed it, since its span was longer than its chain.

## What is left

- With no archive, a new node still makes its index from the log that it copies. No digest in the log could vouch for a peer's pieces.
- A read that meets damage in an archive tries the others, but tells nobody. The scrub finds it, which may take months.
- With one archive, mending a shard of a year's summary takes about ten requests to every piece: most of a day, in which the scrub stands still.
- A cluster that is restored from a backup makes all its summaries. Until then a search fails if it spans over 64 periods that have none.
- The parts of a search are asked in turn, not at once.
