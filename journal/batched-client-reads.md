# Clients' cold reads are made together

## The problem

[Confirming a cold value](confirmed-reads.md) took 83 µs of CPU, and a page from every run that had some of its bucket. A pool's thread slept while the disk's threads read those. Five reads for each of 80,000 payments a second
are 50,000 on each follower, which would take four cores if all were cold.

## What was built

One thread starts all the reads that have come, and naps for 280 µs. A key with a checksum takes a plain read. Any other gets a witness from the node's own store, and the node's own sums hear it as a leader's would.
That reuses the hints' code, and so needs only the old runs. The batch gives a value only if two records agree and the cache does not differ. Anything else goes the old way, which alone judges a dispute.

A balance, a nonce or a slot at a recent block now takes no pool's thread. A client may have 128 such reads under way, and any more wait in its own queue of the pool. An `eth_call` still slept on each cold key, until [calls were warmed](warmed-calls.md).

| Rejected | Why |
|---|---|
| Batches of whole buckets, against the sums as before | Still a page from each run |
| The hinters' reader | It fills the cache, and answers from it without a second record |

## Figures

`cargo run --release -p forewarn-state --example reads`, with `io2`. One run on a busy machine, with no link-time optimisation. CPU of all threads, without the API's:

| A cold key | µs |
|---|---|
| Unconfirmed, on a thread that waits | 38 |
| Confirmed, the old way | 79 |
| Confirmed together, with 1 new key in each nap | 52 |
| With 4, or about 12,000 a second | 23 |
| With 16 | 15 |

None of those 30,000 had to go the old way. No cluster was timed under such reads.

Code, and an absent key that a filter rules out and no checksum covers, always go the old way.
