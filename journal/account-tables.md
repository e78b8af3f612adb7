# Transfers sorted by account, where statements are asked for

**Problem.** On nine machines with a 50 MB `cache`, a node served about 1,540 pages a second, falling to 800, where 2,000 are needed. [The statement cache](statements.md) was sized by memory, and kept 25 s of the chain.
A row outside it cost a whole block and 0.6 ms. Even inside it a page took a read for each row, after about 16 of the index in turn.

## Options

Only the last was built.

| Option | A page of 50 rows in 50 blocks | Costs a payment | |
|---|---|---|---|
| Small frames in a block, and places in the index | 50 reads, and the index's | Bytes and compression on the leader | It helps the archive too |
| Size the cache by the disk, and fill it as blocks come | The same | 400 bytes written | The least code. 2,000 pages are 130,000 reads a second, and 10,000 are past the disk's limit |
| Rows in the index's own runs and pieces | One read a table | On every node, and in the archive for ever | Past the 2% that these features may cost |
| **Tables of rows by account, only on a node that is asked** | One read a table, and often only the newest few | About 300 bytes, written four or five times, on that node | |

## Choices

- **Pages pay for the filer.** Each buys it 100 ms. A setting would have left the default slow, and always filing would have cost the leader. At ten pages a second of 30 rows, misses take a fifth of a core.
- **Files with no name**, as for the cache: no recovery, no fsync, and nothing for a copy or a backup to leave out. The price is that each start files the log again.
- **One thread.** A merge advances a slice at a time, so new blocks never wait for one.
- **One order, by account and block.** A direction or a token is a filter on those rows. A search that has passed over 64 rows for each that it wanted goes back to the index, which has a tag for each.
- **A block's hash and time stay in memory**, since they would have added over half to each row.
- A `Transfer` log of no standard's form has a row that only names its block. Leaving it out would have made `forewarn_getLogs` differ from `eth_getLogs`.

## Measured

`bench-api.mjs pages:20000:28`, with five nodes of five vCPUs on a machine that ran nothing else, a 50 MB `cache`, and the modelled `io2` disk. A temporary switch turned the tables off. No page was wrong.

| Tables | Pages a second, of 2,000 | Rows | p50, p99 in ms | Payments' p50, p99 |
|---|---|---|---|---|
| Off, one run | 1,170 | 17 | 7,975, fell behind | 39, not recorded |
| On | 1,999 | 20 | 35, 236 | 38, 88 |
| | 1,910 | 19 | 65, fell behind | 44, 118 |
| | 1,931 | 20 | 273, fell behind | 47, 125 |
| On, asked for 10,000 for 10 s | 6,057 | 13 | 4,485, fell behind | 32, 70 |

**So p99 50 ms is still missed here.** The cause was not found. The node served 6,057 on a shorter chain, so either a page grows much dearer with the number of tables, or something stalls it, such as a large merge.
The host also kept the vCPUs waiting for 52 to 66 s in all during the sets with these runs. Payments' p99 was 42 ms in a run with subscriptions and no pages, so pages or the filer may slow them.

In a profile on an oversubscribed machine, a third of a page's thread went on being woken, and 7% on decoding rows. It now wakes once for each wave of reads. That change was not timed by itself.

## What is left

- The newest blocks, which no table has yet, still take a search of the index.
- A flood of statuses or scans [slows another client's pages and notifications](../docs/api-timings.md#statements-and-feeds-under-load). The likely cause is that all their threads have one priority, and a flood has up to 32 of them. No run without a flood was made with the same settings.
- Rows in the archive, and a busy account's rare ones, still cost a block each.
