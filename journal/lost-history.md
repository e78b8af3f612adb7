# History that was lost in silence

## A copy inherits its donor's window

A store drops the postings of keys outside `history_blocks`. A node that wanted all history and rejoined from such a store
lost its old state for good, as did a cluster restored from such a backup. The options were reasoned; one was built.

| Option | Verdict |
|---|---|
| Choose a donor with enough history | Often there is none: one node that keeps everything is the natural set-up |
| Start from the genesis and apply the whole log | Right, but about thirteen times as fast as the chain grew ([rejoin](rejoin.md)), and the node is a fault meanwhile |
| **Copy as before, then index the old blocks from the log** | Postings are a function of the blocks, and the log is always whole. The node serves at once. A larger setting now works too |

The store had one number for both "merges may drop before here" and "reads may rely from here". Going back needs two, since
merges must stop dropping before reads may rely. The manifest keeps the larger, so its format is unchanged.

Merges drop lazily, so a restored posting may already be in another run. Reads and merges took that in their stride, but
`verify` counted it twice, and now merges the runs. Looking each posting up first would cost a read apiece.

The rate, a quarter of `upkeep.copy_rate`, is a guess at what the flushes can take beside a full load. It was not measured.

## A lost archive

0.1.0 took a dangling link for a volume that was not mounted, and neither mended nor reported it.

| Option | Verdict |
|---|---|
| Mend onto the node's own volume, then archive again | A lost volume passes through the small one, and a missing one fills it |
| **Put an empty file in the archive, and mend that** | The log already mends a short segment in place, through the link |

An unmounted volume cannot be told from a new one. Writing under its mount point loses nothing: once it is mounted, the old
files are back, and any that were archived meanwhile are lost links, and are mended. The risk is filling another disk, so
`archive_after` must stay free.

The alarm does not fail `/health` or stop payments. Nodes may share the volume, and old blocks are not worth an outage.

## A sweep of every file

Ten kinds of damage to each kind of file are now a test. Reading the code for it found three gaps. A damaged `data/alarm`
kept the node from starting; simply deleting it would forget that the replica was wrong, so the state is scanned first.
The scrub passed a part that was missing, or cut at a page's edge, since every checksum left was right. And it read only
one of two files of the same name. The sweep itself added only that `data/sums` could grow unnoticed, which was harmless.
