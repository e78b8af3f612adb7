# An independent test of trimming, archives and feeds

## The problem

Nodes now delete history. A tester that wrote none of that code checked the manual's promises on real processes: five nodes in a network of their own, on one very busy machine.

Four payers sent about 120 token payments a second, with periods of 256 KiB and mostly a span of 15 s. Readers asked random nodes 16 kinds of question about random old payments. Each answer was judged by the receipts that the payers had got.
An error was allowed during a fault, and `null` only before the stated span. Four feeds went on from their cursors through any node. At the end every node had to answer everything, and each feed to have each event once.

## What held

| Promise | Under |
|---|---|
| No receipted block is lost, and no false "none" | Power cuts on ext4, pauses, old, empty and damaged disks, lost `base` and index files, cold and forced starts, and withdrawals |
| The same, in one run each | Nine nodes, of which four lost their disks at once. Clocks that were a year out, beside a span of a day |
| The same, while archives fail | Away, hung, full, emptied, swapped, rolled back and damaged; a bare mount point; a wrong key; a node with no archive set; power cuts of the archive's volume |
| Replacing every node loses nothing | With an archive and with none. Also, with some nodes emptied instead, when one of two archives had never worked |
| A restored cluster has all history up to its block | Three restores in a row from a folder, two from an encrypted bucket, one to an earlier block and then into other archives, and drills beside the old cluster, which went on to drop write sets |
| Collection spares what others need | Every node put back to a snapshot: both histories passed `verify`. Restores beside a following backup that was killed again and again |
| 0.4.0's data opens whole | Its volumes on each node, moved to shared archives after power cuts; its old disks brought back; its backup continued |
| Pages and feeds are exact | 449 random filters over 51,000 rows, in both orders; 23 bad or odd cursors; cursors of blocks that were given up; `export --follow` under kills |
| A sound node never calls itself damaged | 300,000 slots on a cache of 2 MiB, with forged and lagging hints, late fills, power cuts and lost files of the store. 58,000 reads at random blocks were right in one run, and no record contradicted another |

The older recorder also ran twice on nodes that trim. It found one `undated` for a late repeat, in the first second of an emptied node's service. The cause was not found.
That node may have been starved, or the block in its `settled` file may have been before its new base.

## What did not

Most finds lay between two changes, or between a change and an operator's habit.

| Find | Fate |
|---|---|
| With no archive, `status` and `/health` passed while a node lacked history. Exchanging each disk on their word, as was safe in 0.4.0, **lost 372 blocks** | Both now fail |
| One bit in the only archive's id ended archiving for good | The id comes back from a head |
| No backup could be made after `accept-loss` | Fixed |
| [A trimmed node kept a wrong store](bugs/H-trimmed-node-keeps-a-wrong-store.md) | Fixed |
| [A thin archive could not be checked](bugs/P-thin-archives-cannot-be-checked.md) | Fixed |
| A forced start never ends if the only current log has no store, and the other members are behind its base | Open. That is three faults of five |
| After all nodes went back to a snapshot, searches by time failed for a while, most likely since the summaries that they named had been merged away | Open. It ended by itself |

Not tested: real sizes and rates, and a halt in a cluster that trims.
