# Old and empty disks

**Problem.** Raft assumes that a disk never goes back. A node restored from a backup has forgotten entries that it
acknowledged and votes that it cast, and cannot tell. With plain voting the model check loses a committed entry in two
steps: roll one holder back, and let a node that lacks the entry stand.

## Options (reasoned; only the last was built)

| Option | Why not |
|---|---|
| Trust a disk that is not empty, or a clean-shutdown marker | A backup has the marker too |
| Peers remember each node's boot count | The peers that remember may be the ones that are old or dead |
| The starting design: a fresh entry if there is a leader; otherwise fence all nine, copy the best log, then vote | Kept in substance. Its cold half is a second protocol, with its own log transfer |
| **The same, with the cold half as an election** | |

## The protocol

Each run of a node has a random nonce, and starts untrusted. It copies the log at once, but its acknowledgements are
not counted, and it casts no ordinary vote.

**Admission.** A leader that hears a new nonce appends a blank entry. Once that commits without the node, the leader
says so, and the node is trusted when it has flushed that far. The commit shows that the leader was current after the
boot, so its log has all that the node ever helped commit. It also defeats any candidate that holds a forgotten vote:
that candidate lacks the blank entry, and a majority has it.

**Muster.** With fewer than five trusted nodes nothing can commit. The node with the best log then stands in an election
that needs all nine. A committed entry is on five disks and at most four are old, so the best log has it; the votes
fence every earlier leader; and the winner admits its voters with its first entry. Copying the best log is ordinary
replication. A simulated cold start takes 27 ms.

Details that we added:

- **A muster's vote must come from the run that answered the poll.** "Four at once" speaks of an instant. Without the
  rule, the five holders of an entry could each be old just when asked. This is reasoned: no test shows it is needed.
- **No vote is stored, only the term.** A node votes only by raising its term, and a restarted node never votes in the
  term that it wakes in.
- **A muster that lacks members, or is forced, skips 2^24 terms and a random number more.** Otherwise a node from the
  lost history could hold different entries under the same ids, or win an election with them.
- **A commit mark.** We first took the store's position as what a node knows to be committed. That trails by a whole
  flush, so receipted blocks could have been overwritten after a forced restore with no alarm. An unsynced file now
  names a committed entry every 100 ms.
- **A copied log counts as empty** until its node has recovered, or five wiped nodes could fetch one old log and pass for a majority.

## The price

Five restarts need all nine back, or seven and a minute. With four nodes dead, one more restart stops the cluster until
two return or an operator forces it, although that disk is almost surely fine. We kept this because the same sight, four
silent nodes and one that has just started, is also what a lost commit looks like. The seven-node start survives two old
disks, not four.

## The model check

`stateright` explores the real core, with time stopped and every timer due. A step is a restart on any earlier disk, or
one cause (a timeout, a proposal, or held messages) spreading through any group of nodes for any number of hops. Every
state is checked for one leader a term, no lost commit and no early recovery, and for committing again once healed.

| Nodes | Steps, from each of four starts | Distinct states | Time, six shared cores |
|---|---|---|---|
| 3 | 3 (in `cargo test`) | 217,980 | 3 s |
| 3 | 4 | 5,048,525 | 50 s |
| 5 | 2 | 213,499 | 4 s |
| 5 | 3 | 33,427,343 | 17 min |

All pass; the five-node runs were on the core of commit 54a5b51. Five planted bugs are each caught within four steps:
a second vote in a term, a vote from a recovering node, counting its copy, admitting it before the blank entry commits,
and a muster of a bare majority.

It is a bounded check, not a proof. Steps are coarse, only one batch of messages is held at a time, writes are durable
at once, and members do not change. Nine nodes, lost writes, membership changes during recovery and the seven-node start
are covered only by the seeded simulation ([consensus.md](consensus.md)).
