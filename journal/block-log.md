# The block log, and the threads around it

The log is the only write-ahead log and is kept for ever: about a terabyte a day at 20,000 payments
a second. Its sync is on every receipt's path, on five nodes at once. We wrote our own because the
log crates index every entry in memory.

All figures are from a shared 32-core virtual machine, on ext4 without a journal.

## What makes a sync cheap

I expected a plain append to be the bad case, since each sync must also store the file's length.
`experiments/log-sync` has nine writers on one device each write and `fdatasync` a block every 3 ms.
The ways take turns; each cell is 7,200 syncs. The machine was swamped (load 100), which the p99
shows.

| Way | 30 KB: p50, p99 (ms) | 130 KB: p50, p99 (ms) | Its price |
|---|---|---|---|
| **Append** | 0.82, 6.3 | 1.05, 6.5 | |
| `fallocate` ahead | 0.86, 8.0 | 0.87, 4.6 | A file's length no longer says where the log ends |
| Write zeros ahead | 0.62, 6.9 | 0.80, 4.3 | Every byte is written twice |
| Direct, `fallocate` ahead | 0.64, 6.5 | 0.97, 4.9 | 2 KB of padding a write; a restart reads from the device |
| Direct, zeros ahead | 0.50, 6.6 | 0.57, 5.3 | Both |

An earlier throwaway script on the idle machine gave the same order: append 0.58 and 1.09 ms (p99
1.3 and 1.9), direct over zeros 0.35 and 0.30.

Append won. Allocating ahead gains nothing beyond noise, because the sync must still mark the extent
as written. Only overwriting is clearly faster, by 0.2-0.8 ms, and a log kept for ever has no old
files to reuse, so it would double the writes. The `io2` model charges 1 ms for a write and a sync
anyway. **Not measured:** a journalling ext4 or XFS, where growing a file costs a journal commit.
Run the experiment there before trusting this choice on such a volume.

## Finding an entry

| Option | Verdict |
|---|---|
| Every offset in memory | 250 blocks a second is 170 MB a day. Reasoned |
| An index file beside each segment | The first plan. Two files must be made, cut, moved and repaired together. Reasoned |
| **A footer in each segment** | One file is the unit of everything. Built |

The footer also holds the start of every term and every change of members so far, which is all that
consensus needs, so opening reads one footer however long the log is. From
`cargo run --release -p forewarn-log --example open_time`, with direct reads, at load 75:

| Log | Open | An old block | Its neighbour |
|---|---|---|---|
| 10 tiny segments | 0.9 ms | 0.31 ms | 0.17 ms |
| 1,000 | 1.6 ms | 0.28 ms | 0.08 ms |
| 20,000 (as many as 5 TB has) | 14 ms | 0.39 ms | 0.09 ms |
| A full last segment, 265 MB | 200 ms | 0.38 ms | 0.10 ms |

So opening is not quite flat: listing the folder costs 0.7 µs a segment, which would be a second for
a year's 1.4 million, with 22 MB of memory. That was with the names in the kernel's cache; a cold
folder of that size was not tried. A catalog file would remove the term, at the price of a second
truth to keep in step.

## Torn or damaged

The usual test, "a bad record followed by a good one is damage", is wrong under group commit: the
pages of one write can reach the disk in any order. So each record says how many records came before
it in its write, and only a good record of a *later* write proves damage. A flipped bit in the very
last write still looks torn. That is safe only because consensus distrusts every start
([old-and-empty-disks.md](old-and-empty-disks.md)). For the same reason a node may cut real damage in its last segment and
carry on, while `verify` reports it.

## No thread for the core

The textbook driver gives the core a thread and a channel. A block then wakes that thread on each
follower when it arrives and again when it is synced, and a third thread hands commits to the
applier. Here whichever thread has an input takes a lock and steps the core itself, and the applier
pulls entries from memory or from the log. Pulling also means that a slow applier needs no queue and
no backpressure. The textbook driver was not built, so the saving is reasoned.

Threads' CPU at 20,000 payments a second, nine nodes, about 220 blocks a second, in percent of a
core:

| | Sending | Receiving | Log writer | The whole node |
|---|---|---|---|---|
| Leader | 21 | 11 | 7 | 400 |
| A follower | 2 | 3 | 7 | 140 |

That is 9% of the cluster's CPU, TLS included. I had planned to write small messages straight from
the caller, to skip the sending thread's wake-up. These figures put its gain under 1%, so it was
dropped.

Each connection carries one direction, so one thread owns its TLS state and no lock is needed. That
costs 80 mostly sleeping threads a node. The threads of consensus run at niceness -10 where that is
allowed.
