# The cluster's own state

**Problem.** Besides Raft, the nodes had four ways to agree on something, each with its own messages, file, and rule for a damaged file. A cluster version, clients' keys,
archived periods and rules would each have added one. So there is one state machine, fed by opaque entries of the log.

## Where it is saved

These were weighed by reading the code. Only the last was built.

| Option | A start | Copies, backups, restores | Against |
|---|---|---|---|
| Every command in the log's shape | Folds them all | Free | Every footer would grow with every command, for ever |
| A file of its own | Reads it | Each needs code to carry it | A third position to keep in step with the log and the store, and one more file that can be old or damaged |
| A reserved key in the store | One read | Free | Every scan and the state root would have to leave it out |
| **An annex of the store's manifest** | Reads it | Free, since they all copy the manifest | Every save writes it. So it must stay small: 128 records, and 64 paths |

The manifest is behind the applier, so the store keeps the annex of each position at which a buffer was frozen, and saves the one that fits.

**Roles and keys are not saved there.** Consensus needs the voters before they commit, so they are in the log's shape anyway. The state takes them from that at each start,
and so two records cannot drift apart.

**A restore to an earlier block** would have dropped later orders, and so brought back whatever an operator had ended since. They are written again after the cut, with the lists
of nodes between them. Without those lists, a version that was raised after a node's removal would be refused the second time.

## How a command gets there

- A follower makes a call to the leader. A channel of its own would have cost two threads for each peer, for a few messages a month.
- A node's own commands are not queued. It compares the state with what it wants, ten times a second, and asks until they agree. Elections and lost replies need no code.
- The leader tries each on a copy, and appends only those that change something. That makes every command safe to repeat.
- A node that supports only the first version announces nothing, so an ordinary start adds no entry.

`finalize-upgrade` checks the log's announcements and also the live links, because a node that is down may have been given the old program since its last word.

One run on nine nodes, with debug builds on a busy machine at 1,000 payments a second: up, back, up again, and finalized. Of 74,871 payments none was refused, lost or wrong, and the
slowest took 1.04 s. The old program was then refused by `restart`, `backup`, `node` and `verify`. **The two versions differed only in their number**, so this tests the mechanism and
no change of format. [Rolling upgrades](rolling-upgrades.md) has what followed.

## Disabled paths

They had gossip once a second, a file on each node, and a majority vote for when that file was damaged. The gossip and the vote are gone, and the file holds only what has yet to commit.
The first version had no file at all, and a node that restarted while there was no leader forgot its finding.

Which blocks a path may have served used to be each node's word when it first heard. Through the log that would recur whenever a restart applied the entry again, and
an acknowledged alarm would return. Now every block is in doubt until a leader that has applied the order names its last one.

The sweep's progress was a message to each peer and a file, every second. It is now an entry every 2 s from each follower, while it sweeps.

A backup's notes still have a copy, since a restore from before damage in the log must not bring a wrong path back.

**A wrong guess.** The sweep starts again in a restored cluster, so it names the founding that it belongs to. The migration first took that from the store's position. A store that
had never been flushed is before its founding, so the first wrong block was forgotten. The test on real nodes caught it. It now takes the log's.

## What stayed outside

| | Why |
|---|---|
| Halts | Stopping must not need the suspect leader's commit. Only remembering one could move, and most halts are about to become withdrawals |
| The check's position, and handovers of filters | They change with every block or restart, and losing them is harmless |
| Removed nodes that can never vote again | The operator's roster has them, and consensus needs them as an input. Moving them would delete one request and no protocol |
