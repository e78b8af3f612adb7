# Coherence: no stale fill

**Problem.** A prefetch reads a key, a block writes it, and the prefetch then puts the old value in the cache. Erigon
shipped this race, and then its sequel: with insert-if-absent, the newer entry is evicted first and the old fill still lands.

| Option (reasoned; only the last was built) | Why not |
|---|---|
| Insert if absent | Fails once the write is evicted |
| Refuse fills that began before the last apply | A block lands every few milliseconds and a queued read takes as long, so under load most reads would be wasted |
| Dirty entries, written back | Needs flush ordering between two layers. The store's write buffer already does that job |
| **A lease for each key, over a write-through store** | Kept |

The argument is at the top of `crates/state/src/lib.rs`. Two choices make it short. Uncommitted state never enters the
cache, so a change of leader has nothing to void, and a snapshot install opens a new cache. And a write does not just
void a lease: it fills the entry and answers the waiters, so nobody has to read again.

A read that execution needs may join a lease whose read is queued at a query's priority. It then starts a second read
under the same lease, which is safe because that read too began after the lease did.

## Evidence

`crates/state/src/stale_fill_tests.rs` runs the real cache under shuttle's exhaustive search, over a store with a write
buffer and slow reads.

| Race | Schedules | Without the lease check |
|---|---|---|
| Read, write, fill | 146 | Caught |
| With a flush and an eviction between; the same with a delete; the same for a new key | 5,398 each | Caught |
| A second reader joins | 142,001 | Caught |
| A needed read overtakes a query | 39,226 | Caught |
| An old fill meets a new lease on the same key | 24,009 | Caught |
| A deposed leader's prefetch, across two blocks | 34,780 | Caught |

Shuttle explores the order of locks, not weak memory. The cache shares nothing outside its locks that a value depends on.
