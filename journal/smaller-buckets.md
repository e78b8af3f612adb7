# Smaller buckets

## The problem

Of the 2,246 bytes that a leader received for a `checkout`, 1,691 were the tokens of other entries, in 7.5 buckets. The transaction and its proof were 270, and the values 149. Eight of its nine witnesses were used.
On nine machines with 4 GB and a 200 MB cache, three followers sent about 440 bytes for each witness that passed. A byte costs the leader 7 ns there.

Sums are a power of two, so "at most 0.28 of the cache" gave them 17% of that one. And a large cache went unused, since buckets never had under four entries.

## Decision

Buckets go down to two entries, and the sums may take 0.36 of the cache, so they get 18-36%. The room comes from the cache's entries first, and not from the prints.

| The leader alone: 1 GB, 128 MiB, 40,000 a second, twice side by side | Bytes in | Cold keys | Preparers, µs |
|---|---|---|---|
| Before | 2,246 | 7.98 | 25.0, 25.7 |
| Half the bucket | 1,380 | 8.19 | 23.2, 24.8 |

By arithmetic, the bytes save the leader another 6 µs on the nine machines. [Nine nodes on one machine](larger-batches.md#nine-nodes-on-one-machine), whose bytes are cheap, showed no gain.

| `follower entries=20 cache=50 rate=37500 gp3=1`, its first 10 s | Bytes a hint | Cold keys | Reads | µs a hint |
|---|---|---|---|---|
| 0.28 | 4,198 | 9.74 | 11.5 | 166 |
| 0.36, and prints get half of the rest | 2,266 | 9.80 | 11.8 | 129 |
| **0.36, and two thirds** | 2,278 | 10.01 | 11.5 | 149 |

So about half of the entries are worth 3% of the cold keys. The machine's load was over 100: the times say little, and after 10 s the merges of all three starved.

**Nothing is gained where the sums already had a quarter,** as with 10 GB and 500 MB, or a twentieth of the state in 1, 2 or 4 GiB.

## Not built

| Idea | Why not |
|---|---|
| Half of a 500 MB cache for the sums | Prints would fall from 96 MB to 43, and they decide how fast the oldest run must be rewritten |
| Any number of buckets | A third fewer tokens at 500 MB, with 0.4 of the cache. The store's ranges, confirmed reads, the saved sums and two messages all name a bucket by its bits. It is the next step |
| Tokens of 128 or 160 bits | 31% or 15% fewer bytes. But a follower knows the salt, and could look for two values with one token |
| Sums of 32 bits, and twice as many | A forgery would pass once in 2^32 tries |
| No witness for what the leader has cached | At most one in nine, and a follower cannot tell which |
