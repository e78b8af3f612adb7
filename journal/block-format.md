# The block's encoding

**Problem.** Every block crosses eight links, is written to nine logs for ever, and is decoded by eight followers. The
aim was 450 bytes kept per payment, index included. A `pay` transaction is 178 bytes and makes five writes and a log.

## Options

`experiments/block-format` (`sizes DATA_DIR`) re-encodes the last 100,000 payments of a real `forewarn bench` log, at 84
a block. Times are thread CPU time per payment, on a machine that was two to three times oversubscribed. "Plain" is the
RLP header and receipts without blooms, and whole keys and values. "Ours" has an address dictionary, trimmed words,
shared slot prefixes and old values as differences.

| Encoding | Compression | Bytes | Pack, µs | Unpack, µs |
|---|---|---|---|---|
| Plain | none | 762 | | |
| Plain | LZ4 | 402 | 1.18 | 0.31 |
| Plain | zstd -1 | 354 | 1.58 | 0.33 |
| Ours | none | 566 | | |
| Ours | LZ4 (commit a5cdfed) | 364 | 0.92 | 0.22 |
| **Ours** | **zstd -1** | **333** | 1.30 | 0.21 |
| Ours | zstd 1 | 334 | 1.66 | 0.21 |
| Ours | zstd 3 | 331 | 2.37 | 0.22 |

At 671 a block the winner takes 321 bytes. In that run a node kept 334 bytes of log and 55 of postings per payment, 389
together. The bench reported 548, because it also counts new state and versions not yet merged (159).

Wrong guesses:

- We began with LZ4, expecting zstd to cost followers several times as much. With a reused context it unpacks as fast,
  since most of a block is signatures and hashes that both just copy.
- We expected the hand-made encoding to do most of the work. Alone it misses the aim, and under zstd it saves only 21
  bytes (6%). It stays because it also leaves a quarter less to unpack and to keep in memory.
- Compression made "bounded in bytes" false for replay, which cut its batches by stored size: a block of zeros can be
  thousands of times larger unpacked. Batches are now cut by the size of the contents.

## What the hash covers

Ethereum's header commits to neither senders nor a write set, and followers trust both. `extraData` is therefore the
BLAKE3 digest of the stored bytes, and each block stores 8 bytes of its own hash, so the decoder itself refuses any
altered byte; a test flips every bit of one. The price: a block can never be compressed again without changing its hash.
Hashing the unpacked contents would allow that, but would hash 70% more and leave the frame's own bytes uncovered. This
was reasoned, not built.

## Costs per payment

| Step | µs | Who pays |
|---|---|---|
| `Body::new` | 11.1 | The leader, in parallel: 3.9 for the two tries and the bloom, 4.8 for the lattice, 1.3 for zstd |
| `Tip::seal` | 0.08 | The leader, in order: 7 µs a block |
| `Block::decode` | 1.9 | Each follower |
| `Ledger::apply` | 2.3-2.7 | Each node, with the store's buffer and the postings (`history` in the experiment: four writes a payment, empty cache) |

We had hoped for a few microseconds in `Body::new`. Most of it is Keccak and BLAKE3. Hashing eight trie leaves at once
would be the next step, and was not tried: the leader spends over 150 µs on a payment in all.
