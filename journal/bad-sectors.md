# Bad sectors

A read that the device fails is mended from peers, but not as damage. [Repair](../docs/repair.md#reads-that-fail) says what a node does.

## Why it is not damage

A wrong checksum is a fact about one file. EIO may pass, and may strike every node at once. Damage to the store unlinks the part, and the next start removes the store to make room. After a few seconds'
fault of shared storage, all but one node would copy their whole state. A repair in place also fails, since a write of part of a page must first read it.

## The rule

Nothing is given up before its replacement is here, or the other nodes are seen to be sound.

- **A segment** is written anew and renamed, so it needs no delay and no other guard. The writer holds the last one, so that is sealed first.
- **A part** cannot be changed under an open store, so the node restarts. A restart of all nodes is itself harmful, so a peer must first send a part, and the device must read it back.
  The start keeps the old store until the new one has passed its scan, and opens the old one if it gets none.
- **The log's end at a start** has no terms to check a peer's entries by, so only the mending of damage can do it. A copy with zeros for the bad sectors takes the file's place. No answer of a peer shows that it has
  what they held, so the old file becomes one of the log's remains, and is read again until the node has caught up. The node counts as emptied from then on, so it takes this step only when it must.
  Until then it [votes by what it can read](bugs/L-passing-fault-blanks-the-only-copies.md), and writes nothing.

A follower may have to cut uncommitted entries from a sealed segment whose footer it cannot read, and no peer can help rebuild that. The writer keeps the newest sealed segment's table for that, and walks an older one's records.
If those are unreadable too, it takes their lengths from the repair, and the file is mended after the cut.

## Options that lost

| Option | Why |
|---|---|
| Restart for the last segment too | Several nodes could do so at once, and then none may blank its sectors |
| Unlink at once, and put the file back if it reads again | Safe, but any node that met a donor first has removed its store |
| Copy the whole checkpoint before the restart | The node would keep its vote meanwhile. But it could fill the volume under a running log, and the start would need a second way to take a store |
| Blank sectors once a majority answers | Tried, and undone: [it lost receipts](bugs/L-passing-fault-blanks-the-only-copies.md) |

## What remains

A cold start waits for the reads to work, or for a forced start, if a majority cannot read their logs' ends or manifests. So it does for [a node that cannot read its commit mark either](bugs/H-unreadable-log-volume.md).
