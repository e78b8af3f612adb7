# A backup is an archive with a head

## The problem

0.4.0's backup was a node's `data/`, kept by code of its own that merged stores and mended a log. Thirteen of the 37 bugs that lost data were there or in the archive.
Every run checked the chain from the genesis: with nothing new, 2.6 s, and 12.1 s at 13 times the history. It could not go to a bucket, nor be taken from nodes that had trimmed.
And an [archive](archive.md) could not be restored, since only the cluster's log named its newest seal.

## Decisions

The rejected options were weighed on paper, and were not built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What names an archive's end, with no log? | A head, which the leader writes when the log records a period or a checkpoint | Listing seals: one node with a wrong log can store one, and nothing says which was confirmed |
| Which of several histories? | The operator's. A head is dropped only if another of its cluster has its last entries | The newest, or the restored cluster's: either may be a drill |
| A checkpoint is always past the last period | It carries the entries between | Waiting for the periods: a quiet cluster takes months to fill one |
| Where does a restored cluster read old periods? | In the old cluster's folder, by ranges that its state lists | Copying them: the nodes do not have them. One folder for both: a drill would write among the real cluster's objects |
| An archive's entries may be a day old. What of a key that was ended since? | The head has the clients | A checkpoint after each order: hours, on a large state |
| Who makes a backup's periods? | The donor, from its log or an archive. If it cannot, the blocks go into the tail | The command, from its tail: that saves sending some twice, but it would need the index's code and the cluster's state |
| One call to the donor, or many? | One for each question | A session: it needed keepalives, and [once failed on a slow volume](bugs/operator-4-slow-volume-fails-every-backup.md) |
| Two runs into one bucket? | Each first writes the old head under the next number, which the other needs to finish | A lease: a clock, and a wait after each crash |
| How is old damage found, if a run costs only what is new? | Each reads 64 MiB more, and as much as it adds | All of it: the cost that we set out to remove. None: a rotten backup would succeed for ever |
| Where does a check of new blocks begin? | 256 blocks earlier, which finds one with a lattice | A lattice in the head: a second one is needed when a period replaces the tail |
| No genesis state, after trimming | Undo write sets from a checkpoint, and check the root | A fourth copy of the state in each archive. A backup does keep it, if the nodes have it, since undoing fails on a wrong old value |
| Encryption | AES-256-GCM from `aws-lc-rs`, which TLS already brings, in chunks of 16 KiB | Whole objects: a block would cost 16 MiB to read |
| Old backups | Read as they are. A run writes a whole new one beside, checks it, and deletes the old | Cutting their log into periods: the index is not in them, and damage would need the old mending |
| Which objects are collected? | Checkpoints and tails that no head names, and killed writers' drafts | Periods too: only a forced start or a wrong node leaves any, and a restored cluster may be reading them |

## What was seen

Five processes with SeaweedFS as their only archive, periods of 4 MiB, trimmed logs, and `checkout` at 2,000 a second. The machine's load was 200 to 400, so only CPU can be compared. The build had no LTO, except where named.

| | 59,858 payments | 587,787 |
|---|---|---|
| A backup of nothing new: the command's CPU | 0.30-0.35 s | 0.32-0.36 s, or 1.0 times |
| Its time | 0.68-0.91 s | 0.79-1.36 s. The medians differ by 1.4 times, under a load that had doubled |
| The backup's size | 109 MB | 446 MB |

In memory, such a run makes the same number of requests at 20 periods and at 200. The donor's CPU was not measured.
A checkpoint of 786,823 entries took 31 MB, for a store of 54 MB: 40 bytes an entry, where it was 76 uncompressed.
A node restored from the archive had 13 MB of log beside its 80 MB store. From the backup it had 449 MB in all.

| `replay` of `checkout`, µs of CPU a payment, with LTO | Before | Now |
|---|---|---|
| One node's folder, 20 payments a block, in turns | 134, 136, 138 | 137, 144, 153 |
| A backup with no genesis state, 11 a block, with the undoing and three more scans | | 149, 153 |

So it is up to 11% slower than it was, within the limit of 183, and far from the aim of 90. A quarter is libsecp256k1, which stays: `replay` is the check on the nodes' own signature code.

## What went wrong

- **A run with nothing new cost 2.5 s of CPU**, once. Whether a checkpoint was due was decided before the run's own blocks were counted, so the next run paid for it. The row above leaves that run out, and the order is now the other way.
- The second node did not read a checkpoint's tail back. Reading the code found it.
- A restored cluster looked for the old archive's id in its marker, which a backup does not have. It now looks in the heads, and so does [an archive that has lost its own](bugs/H-lost-id-ends-archiving.md).
- With heads in the storms, a node that was replaced confirmed the wrong checkpoint that it had offered under its old id. An offer now ends with its maker.
- A donor that was making a piece of its index again failed the whole backup.
- Running the manual showed that `--scrub` cannot run beside `--follow`. In a bucket the overtaken run blamed damage, and tried every donor.
- **Wrong guess:** that `replay` lost time to rayon's making a new EVM and cache for each split. One for each thread took 183-186 µs, against 168-176, and was taken back.

## What is left

- A restore before the oldest checkpoint undoes the whole chain, and applies it again, since only the log gives the cluster's state at that block.
- An archive with both copies of its head lost cannot be restored, though its objects are sound.
- `restore` reads one object of blocks at a time, and from one place, so it cannot go round damage by way of a second archive.
- `restore`, a rejoin and `init` still each begin a node's folder by their own steps. They share only `Log::create_after` and the importer.
- A key cannot be changed.
