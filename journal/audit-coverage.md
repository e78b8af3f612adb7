# Which turns of the audit are left

The audit must lose no turn, and must not hold up the applier. So a missed turn has to be remembered somewhere.

| Option | Why not, or why |
|---|---|
| Each follower keeps a cursor over its own turns | A follower that is down or replaced never takes them. And "its own" depends on who led, which nodes see differently at a change |
| The log records what is audited | It puts the audit in consensus and in the stored format |
| **64 stripes, each with a mark that only rises, told to every peer each second** | Kept. Any node's copy says how far the whole cluster is. Whoever has a stripe now takes what is left of it, so disagreement about turns costs only repeated work |

**Old values first.** On time, a key's old value is one read of the store. Late, it is a search for the write before. Execution costs much the same
either way. So a busy examiner checks the old values of all that is queued, and keeps only the block's number for later.

**Where the audit begins.** An upgraded or restored chain would owe its whole history, and have the alarm for days. So a record begins at the first turn
taken. Of two records the earlier beginning stands, or an emptied node would wipe out what the others owe.

**Another history.** A forced start can give up blocks that a returning node has marked. Its file names the hash of its head, and is ignored unless
the chain has that block. A peer's marks count only up to this node's head.

**The alarm counts ticks**, against the head of 60 ticks ago. Block times would raise it on any node that is catching up.

With the share 0 a node does not compare with its cache either. The fault run needs that, to show that its own judge catches a stale fill.
