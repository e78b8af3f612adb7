# The real log and recovery, on simulated volumes

## The problem

Of 37 bugs that lost data, 29 were in start-up, repair, the archive, backups and deployment, and none is recorded as found by the simulation. Its disk was a list of entries, and it had a start and a repair of its own.
Each fix added a condition and a test of one story, and nothing tried the combinations.

## Where to put the seam

Only the last of these was built.

| Option | Outcome |
|---|---|
| Make `Log` generic over a file system | The parameter would reach the ledger, the node and every test |
| Real files in memory, with a preloaded library for faults | The process tests do that. It cannot undo an unsynced rename, or repeat a run |
| A handle for each folder, in place of paths | Every caller changes, while others were changing them. Errors need the path anyway |
| **A `Volume` inside `Disk`** | Chosen. `Disk` was already handed everywhere, so no public signature of the log changed. `Disk::pinned` makes the paths below a folder go by its descriptor. Queued reads keep the raw descriptor, and each other call pays one indirect call beside its system call |

Recovery is an `async fn` over a small `Host`. The node's host blocks. The simulation polls it from its agenda, and a crash drops it.
A call of the log is not split into steps. The volume is told to die after so many changes instead, and every call fails from then on.

The volume is stricter than ext4: names reach the device in any order, and syncing a file does not sync its name. Several finds below need that, and would be rare on ext4. Each cost one sync to fix.

## What it took to find anything

The first storms drew each node's faults independently, and judged only the cluster. We planted twelve known bugs, and ran 1,500 seeds for each.

| Change | Bugs that some seed showed |
|---|---|
| Independent faults, and the old checkers | 5 of 12, three of them in one seed each |
| The same fault on every holder of the last entries, stores that flush seldom or never, and the checkers `HonestDisk` and `LastCopy` | 7. L3 went from 0 seeds to 46, and L13 from 1 to 38 |
| Old files on a deposed leader, on purpose | Foreign records went from 1 seed in 1,500 to 36 in 2,000 |
| A storm of one log alone, at about 2 ms a seed | Three more, within 110 seeds |
| A forced start straight after the damage, while the disk is full | L5, in 6 of 3,000 |

The lesson: a loss needs a majority to fail alike, and the store, the commit mark and the node's record each cover for the others. So check what one node owes, and take the other defences away in some seeds.

**A wrong guess.** L5 later took 5,000 seeds, and we added the checker `Salvaged` for it, which did not help. Giving up had come to need room for a record, so on a full disk the planted bug could not act.
The bug of 0.3.0 wrote no mark, and now the planted one writes none.

## Old bugs, planted again

Each seed passes without its bug. The numbers move with any change to the simulation, so the tests search for them.

| Bug | First seed | Broke |
|---|---|---|
| [L3](bugs/L3-damage-hides-a-lost-write.md) | 103 | `HonestDisk` |
| [L4](bugs/L4-forced-start-drops-a-term.md) | 1967 | `Salvaged` |
| [L5](bugs/L5-forced-start-gives-up-after-any-failure.md) | 1241 | `Salvaged` |
| [L8, foreign records](bugs/L8-repair-keeps-foreign-records.md) | 36 | `NeverLost` |
| [L8, the splice](bugs/L8-stale-segment-is-spliced.md) | 512 | `Live`: the node never comes back. One seed in 3,000 lost an entry |
| [L13](bugs/L13-copying-hides-an-old-disk.md) | 11 | `HonestDisk` |
| [L20](bugs/L20-late-volume-is-overwritten.md) | 36 | `HonestDisk` |
| [L21](bugs/L21-failed-sync-is-believed.md), for the commit mark | 6, of the log alone | The mark went back |
| [A failed sync is taken over](bugs/L-failed-sync-is-taken-over.md) | 20, of the log alone | Acknowledged entries were lost |
| [A passing fault blanks the only copies](bugs/L-passing-fault-blanks-the-only-copies.md) | 9 | `LastCopy` |

No seed of 2,000 found L17, which a story catches. L2 is in the ledger, which does not run here.

## New bugs

| Bug | Harm |
|---|---|
| [A stale draft hid a lost write](bugs/L-stale-draft-hides-a-lost-write.md) | A disk that had lost entries voted as a sound one |
| [An unused folder copied a log unmarked](bugs/L-unused-folder-copies-unmarked.md), in two ways | The same |
| [A cold start between two polls](bugs/L-cold-start-between-two-polls.md) | A majority of old disks could start beside a member that knew better |
| [A crash in a truncation](bugs/H-crash-in-a-truncation-costs-the-vote.md), and [marks that a power cut changed](bugs/H-power-cut-brings-back-the-emptied-mark.md) | Sound disks counted as emptied |
| [Four starts that waited for ever](bugs/H-starts-that-wait-for-each-other.md) | A node or the cluster stayed down |

Three are open. None loses anything.

- An old copy of the log's files is put over the newer ones, and has entries that never committed. A segment that is named for such a block is never repaired, so the storms leave those files out. If the copy lands during a repair, the node waits, in 1 seed of 4,000.
- The sector that the log must write next goes bad while it is out of the cache. That is [now fixed](bugs/H-bad-sector-at-the-logs-end.md), but for a truncation.
- A committed entry in a sealed segment has no sound copy anywhere. No follower gets past it, and a forced start does not give it up.

## Cost

100 seeds of the plain storm took 24.3 and 21.3 s of CPU before, and 33.4 and 30.5 s after, in turn on a busy machine. The second build also has the followers' checks of blocks.
A seed on bad volumes takes about 60 ms. The searches for L4 and L5 take about 35 s each.

## Not done

The store, the index, the archive, backups and the node's folder still call `std::fs`, so they do not run here. Nor does the choice of a peer for repairing an old segment. The model check keeps its lists of entries, and its own repair over them.
