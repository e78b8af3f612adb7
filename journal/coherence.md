# Coherence: no stale fill

**Problem.** A prefetch reads a key, a block writes it, and the prefetch then puts the old value in the cache. Erigon
shipped this race, and then its sequel: with insert-if-absent, the newer entry is evicted first and the old fill still lands.

| Option (reasoned; only the last two were built) | Why not |
|---|---|
| Insert if absent | Fails once the write is evicted |
| Refuse fills that began before the last apply | A block lands every few milliseconds and a queued read takes as long, so under load most reads would be wasted |
| Dirty entries, written back | Needs flush ordering between two layers. The store's write buffer already does that job |
| A lease for each key, with its waiters (eb74cb0) | Sound, but every miss took a lock twice, an entry and an allocation, even for a key used once |
| **A count of writes for each set of sixteen entries, over a write-through store** | Kept. A lease is the count that a miss saw, and costs nothing to take |

The argument is at the top of `crates/state/src/lib.rs`. Two choices make it short. Uncommitted state never enters the
cache, so a change of leader has nothing to void, and a snapshot install opens a new cache. And a void lease loses only the fill: its reader still gets
the value, which was committed when it asked. A write to another key of the set voids it too. With 200,000 sets, 500,000 writes a second and reads of a
millisecond, that is one fill in 400 (reasoned).

Nobody waits for a set. A look-up checks its version before and after, and counts a set that stays locked as a miss. A fill that finds it locked gives up.
A write that finds it locked only counts itself, and the holder then empties the set. So a worker that loses its core holds up neither the applier nor the executor, unless it held the one lock over code.

## Evidence

`crates/state/src/stale_fill_tests.rs` runs the real cache and reader under shuttle, over a store with a write buffer and slow reads. Threads may also change
in the middle of an entry. Two threads take every order, and three take 30,000 at random.

| Race | Schedules | Without the lease check |
|---|---|---|
| Read, write, fill | 526 | Caught |
| With a flush and an eviction between; the same with a delete, for a new key, and for a blocking load | 5,925 each | Caught |
| The same three with a witness | 6,192 each | Caught |
| An old fill meets a new lease on the same key | 9,775 | Caught |
| A deposed leader's read, across two blocks | 13,399 | Caught |
| Two readers; one that overtakes another; a write that finds its set locked | 30,000 each | Caught |

Leaving out a look-up's second check of the version, or the emptying of a set, also fails them. Shuttle explores orders, not weak memory. For that the
sets follow the usual fences of a sequence lock, and the write's count is a release that a lease acquires.
