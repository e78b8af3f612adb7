# What a call at an old block costs

**Problem.** Timing every method on a small and a large chain showed one far from the rest. A payment's `eth_call` took 10 disk reads at `latest`, and 106 at an old block. A trace took 437.

A key's old value is in the first later block that wrote it. For a key that nobody writes, such as code, a proxy's target or a setting, that search reads a leaf of every later table, finds nothing, and does so again in the next call.

| Option | Verdict |
|---|---|
| Cache leaves, as inner pages are | 4 KiB for each key and table. With a 100 MiB cache there is room for 130 pages. Not built |
| A filter of written keys for each table | Bits for every write, in memory, and it would also help wallets' keys. Hashes' filters already take three eighths of the index's memory. Not built |
| Remember in the ledger that a key is unwritten up to some block | One look-up, where the next takes one for each table. But it must follow the chain's repairs. Not built |
| **Remember each table's empty answers** | 56 bytes each, and a table never changes. It takes a quarter of the inner pages' memory |

An entry is tied to one opening of its table, not to its digest. A table with a foreign page is made again under the same digest, and an answer from that page must not outlive it.

## Measured

`scripts/time-api.mjs`, 288 calls each, on one chain of 708,000 `checkout`s in six runs of the index, after a restart. One run of each build, on a machine ten times oversubscribed, so only the reads are firm.

| | Reads before | Now | Median ms before | Now |
|---|---|---|---|---|
| `eth_call` at any block | 106 | 51 | 115 | 54 |
| `debug_traceTransaction`, in blocks of 17 | 437 | 262 | 160 | 97 |
| `eth_call` at `latest`, as a control | 10 | 10 | 11 | 12 |

What is left is each wallet's own keys, whose tables are asked in turn. Payments do not use this path.
