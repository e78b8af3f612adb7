# Every node has sums

## The problem

A client's read needs a second record. A node without sums got it from its peers, by four kinds of poll and a scanner of its own. Six known issues lay there, two of them wrong answers. And `warming = "self"` turned the sums off with no word.

## Decision

A node keeps sums whatever its warming, and serves only once it has them. Nothing asks a peer for a value.

| A node's sums | 0.6.0 | Now |
|---|---|---|
| Are missing after a rejoin | A second scan, while it served | They come from the scan that checks the copy |
| Are missing otherwise | A slow scan, while it served | A scan on all cores, and then it serves |
| Are of blocks that were given up | None until a restart | The same scan |
| Dispute the store, and the log cannot decide | One scan to judge the store, and another with no sums | One, for new sums [beside the old](growing-sums.md) |
| Had a wrong old value | None on any node until a restart | They go on confirming reads, and are replaced in turn |
| Come from a store that contradicts the root | Peers confirmed its reads | Its log and its genesis do. A read that they cannot decide leads to the repair |

Sums with a wrong old value may still confirm. The bucket's sum is then the true one plus the difference of two terms. A forged witness could supply that difference, but the store's own bucket, with one entry for each key, cannot.

## What was weighed

| Question | Chosen | Rejected |
|---|---|---|
| Where a node waits for its scan | It follows, and serves nobody | Before the store opens, which is simpler. But the node would hold no new blocks for a quarter of an hour, and saved sums that are ahead of the store need blocks to be applied |
| Whether it checks meanwhile | It may pass a block, and votes against one only on values that its log confirms | No checks at all. A pass uses no sums on any node, so that would gain nothing. And after a forced start, sums may wait for a block that waits for a check |
| A first scan that contradicts the root | The alarm, and the repair at the first read that nothing decides, as before | Giving the store up at once. If the root is the wrong one, as it may be after a restore that was not verified, every node would do so |
| Answering peers | Kept, for nodes of 0.6.0 without sums during an upgrade | Deleting it now, which would fail their reads on a trimmed cluster |
| A restore | Each node scans at its first start | Summing in `restore`, which would take five passes on one machine for nine nodes at full size |

## Costs

- A restored cluster serves later by one scan: about 4 minutes for 1.5 billion slots on eight cores, by the rate of 1.2 µs an entry. That was not measured at size.
- A start waits for its saved sums to be moved to the store's block. That took up to 1.9 s on a swamped machine.
- A node with `warming = "self"` now gives the sums and prints their share of its cache, and hashes each write. So it is a somewhat weaker rival in a benchmark. A cluster for testing can still give `--witness-share 0`.
- A peer's wrong store is no longer found by another node's read. Its own reads, and any scan, find it.
- A node that loses its sums during a halt for a wrong old value cannot make confirming ones until `clear-halt`. If its log is trimmed, keys that it has not seen written get errors until then.
