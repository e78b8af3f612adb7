# One read for a witness

**Problem.** Sums describe the merged state, and the store keeps it in 10 to 40 runs. So a witness read its bucket from every run that had some of it: 22 reads for 9 cold keys.
A follower's disk ended at 65,000 payments a second. At 120,000 it withheld up to two thirds of its witnesses.

**Decision.** The sums stay. Every node also keeps *prints*, the terms of the latest writes, with which a leader mends a bucket that was read from the old runs alone.
The oldest run is rewritten by copying, when reads have paid for that. [The manual](../docs/witnessed-hints.md#why-a-witness-cannot-change-a-result) has the argument.

## Options

Only the last was built. The roofline's prototype had measured the reads of the first three.

| Option | Verdict |
|---|---|
| Merge sooner | Still 2.7 witnesses of 9 withheld |
| Prints, for bare values only | 11.8 reads. A written neighbour still costs one |
| Sums of the oldest run alone, which all nodes cut at agreed blocks, whole or by ranges in turn | 8.5 reads. But no print may then be lost, so all nodes must rewrite together whenever prints fill, however idle their disks, and a restart must make every print again |
| Runs that are the same on all nodes, each with its own sums | The simplest argument, and a byte a key. But every merge hashes every entry, and sums made from the store could not confirm the store |
| A second sum for each bucket, of the keys written since an agreed block | About three times the reach for the memory. It needs the agreed block, and exact knowledge of which keys are written. The next thing to try |
| The follower keeps the tokens of recent writes | 26 bytes a key against 10, and a written key takes two reads |
| **Prints mend the bucket** | Any print may be lost and any node may merge when it likes. Short of memory, it falls back by degrees to what was there before |

What made it simple was seeing that the follower's oldest run need not be *of* the leader's horizon, only *no older*. Prints take the places of stale tokens either way.

A set has 31 prints in five cache lines, newest first, with 16-bit tags. Tags of 32 bits with dates would hold a fifth fewer. Instead 63 sets have dates, and the horizon is their median at the 24th place.
By calculation about 0.7% of mended buckets fail on a shared tag. Marks went from 8 bits of the family to 16 of the key, which ends the 4% of absences that could not be shown.

## Review, and planted bugs

A model that wrote none of it read the argument before the code existed, and found claims 2 to 5 sound. It noted that claim 1 carries more than any before: a stale sum only fails, but a stale print *accepts* a stale value.
So it asked that a refill stop at its first failure and include deletions, that replaying old blocks into sums set no print, that a bare value never show absence, and that refill and apply be raced under shuttle.
Accepting a bucket that adds up with no print was added after that review. It is the earlier scheme's rule, and makes three guesses a try where the review had two.

Nine bugs were planted in turn, and a test caught each: a write that keeps its old print; a deletion that does; a refill that overwrites; one that enters a full set; one that goes on past a damaged run;
prints read without their version; a bare value believed; an opened value believed although a print took its place; absence without the test of marks.

## Results

`crates/state/examples/follower.rs` with `entries=200 cache=500`: 10 GB, 120,000 payments a second, on a quiet 32-core machine. The last 30 s of 60, in the best of three alternate pairs.
The host was disturbed in the other two, where the new code reached only 88,000-105,000 a second, with up to 13.8 reads.

| | Reads for 9 cold keys | Withheld | Applying, µs a payment | Flushes and merges, µs | Written, KB |
|---|---|---|---|---|---|
| Before | 13.6, which is all that the disk was allowed | 4.0-6.5 | 4.8 | 4.8-7.1 | 1.7-2.4 |
| Prints, the copying merge, and all merges hurried | 11.8-12.5 | 0.06-0.16 | 6.1 | 10.3-11.8 | 4.8-5.9 |

The final code was not run in that set-up. It hurries only the oldest run, on three threads where this had two, frees filters as it goes, and adds to the sums on a second thread.
The copying merge was not timed alone.

Each change by itself, on a machine with a load average of 150 to 400, so trust the counts and not the times:

| Change | Set-up | Before | After |
|---|---|---|---|
| Prints | 2.5 GB, 500 MB of cache, a twelfth of it written | 13-19 reads for 8.5 keys, 3 withheld | 7.1-7.7 reads, one a key, none withheld |
| The same | 125 MB of cache | 6-9 withheld | 3-6 withheld from the 30th second |
| One search for a key and its bucket; values stay encoded | Side by side, at equal reads | 114-125 µs a hint | 103-113 |
| Filters without a branch, fewer copies of keys, warm buffers | The same | 103-113 | 91-101 |
| Sums on a second thread, for blocks of 3,000 writes | By samples | 4.7 µs on the applier | 1.9, and 2.8 beside it |

Five real nodes with `checkout` and a 32 MiB cache made 1.0-1.2 reads a cold key, against 1.2-1.9. That includes just after a rolling restart and a change of leader, when under 1% of witnesses failed.
The prints take half of the entries' memory, and followers there had about a sixth more cold keys.

## Wrong guesses

**"Prints are the hard part."** With a cache of a twentieth they hold a 26th of the keys, which is ten seconds of a peak. The roofline had a twelfth of the state being written, but `checkout` writes about half.
So the reads are decided by how fast the oldest run is rewritten. That merge now copies unchanged entries without decoding them, has larger chunks and three threads, and takes in newer runs part by part, so that each part is fresh when it is written.
The cost of a payment depends only on the ratio of state to cache, so 1.5 billion slots on 4 GiB should behave alike. That was not run.

**"Keep one middle run, by hurrying the newer merges."** That is the second row of the results. It doubled the merging, and still left a second read. Such a merge also puts recent writes in a run that begins before the horizon.

**"Runs with earlier blocks lie lower."** I let a bucket skip any run that its part had taken in. After [a graft](state-at-full-size.md) an older run can lie over a newer one, and a look-up then got a stale value.
The test of grafts found it before it landed. Runs are now skipped only from the bottom up.

**"Pages need an index."** Parsing was 6% of a hinter. Its time goes to misses of the cache and of the TLB, so the format is unchanged.

## Not done

On the busy machine a hint still spends about 27 µs searching and parsing, 17 on witnesses and 7 in the cache, against floors of 5, 2 and 1. Flushes and merges of newer runs are as dear as they were.
A bucket's witness is no shorter, at 26 bytes an entry. Only more memory for sums changes that.
