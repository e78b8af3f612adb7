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
