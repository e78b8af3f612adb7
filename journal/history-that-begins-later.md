# Going on after old history is lost

**Problem.** Seals are chained from period 0, and an archive is filled in order. So if the only archive was lost after the nodes had trimmed, a new one got no period, no node trimmed again,
and at 20,000 payments a second a 1 TB margin lasted a day. No backup could be made either. Even an operator with a whole backup could only restore a new cluster from it.
With no archive, blocks that every node had lost left `history-incomplete` on for ever, and a new node never froze a period.

The rejected options were weighed on paper.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How does a backup take the archive's place? | The operator copies its periods in. The log still has the lost archive's newest seal, so the job that adds a period finds the objects there, and checks them against that | Giving the folder the old id: it would count as whole before anything was read |
| What is given up otherwise? | One order names the first period, and the entry before it | Accepting each period: a year has 300,000, and the state is bounded |
| What is the first seal's predecessor? | None. The state and each head say where history begins | An empty seal: every reader would have had to tell it from a period with no such block |
| Where is that? | At the oldest period that two nodes hold, since a second must confirm it | The least base of any node: it is inside a period |
| And if no node knows any period's bounds? | The command invents one, at the least base | Only ending the alarm: runs of the index would pile up for ever |
| May a new node say `null` at once? | No. Only once its span of hashes has passed the first period | Cutting the span short: a client would be told that a payment of last week was never made |
| Does an old backup go on? | No | Yes if it reaches the beginning: invented numbers could repeat its own |

## What went wrong

- A lost archive that turned up again kept its old head, as planned. But `restore` took the new head for its continuation, and hid it. Testing that sentence of the manual found it.

## What is left

- Nodes read all of a copied backup before they trim again. For a year's history that takes months at the default `upkeep.copy_rate`, as does filling any new archive.
- A backup that is behind the nodes' logs cannot be joined to them. History has one beginning, and no holes but single periods.

## A node that was away

It applies the log until that is larger than the state, since a copy is then quicker. But its peers kept 16 GiB, or 25 minutes. `init` now keeps as much log as the state is large: two hours for 78 GB.
Catching up from the archive would gain only up to the same point, and a start would then depend on an archive.
