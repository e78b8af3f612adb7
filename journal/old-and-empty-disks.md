# Old, empty and damaged disks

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
replication. A simulated cold start takes 27 ms, and 120 more since it [listens for strangers](bugs/L18-old-folders-and-one-empty-disk.md).

Details that we added:

- **A muster's vote must come from the run that answered the poll.** "Four at once" speaks of an instant. Without the
  rule, the five holders of an entry could each be old just when asked. This is reasoned: no test shows it is needed.
- **No vote is stored, only the term.** A node votes only by raising its term, and a restarted node never votes in the
  term that it wakes in.
- **A forced muster skips 2^24 terms and a random number more.** Otherwise a node from the
  lost history could hold different entries under the same ids, or win an election with them.
- **A commit mark.** We first took the store's position as what a node knows to be committed. That trails by a whole
  flush, so receipted blocks could have been overwritten after a forced restore with no alarm. A file now
  names a committed entry every 100 ms, and is synced once a second.
- **A copied log counts as empty** until its node has recovered, or five wiped nodes could fetch one old log and pass for a majority.

## Three ways in which 0.1.0 lost receipts

All three were shown on nine real processes. [The argument](../docs/consensus.md#why-nothing-is-lost) for today's rules is in the docs.
The options were reasoned, and only the chosen ones built. Each old rule lives on as a planted bug.

### Late nodes: 50 of 50 receipts

Seven of nine went on after a minute. We had spent half the tolerance on absent nodes, and the simulation then allowed itself only
two old disks, so it could not object. No wait is long enough, and the rule is gone.

### A grown cluster: 50 of 50

A muster took the members from the disks that it distrusted, so four old founders were a whole cluster. They are not the only case.
Grow from seven to nine while three members are cut off, and four old disks with those three muster all seven. The same holds for eight.

| Option | Why not |
|---|---|
| Refuse to muster while a stranger is heard | Old founders that are cut off hear nobody |
| Keep the members in the configuration | An old disk is the node's whole folder |
| The operator's word below nine members | Clusters of five and seven would no longer survive a power cut unattended |
| Log a notice of each change on nearly all members first | A new kind of entry, and a dead member blocks its own replacement |
| **Spread each change far enough, and ask for the word only at four** | |

The word is a list of members, not a yes, so `forewarn resume` on old founders is refused. A first start needs none, but only for
an hour: the folders that `init` made are otherwise the oldest disks of all.

Writing the argument down showed one more case. A deposed leader holds a removal that never committed, and musters without that
node, whose copies a later leader had counted. So a muster also needs the members from before a change that is in doubt.

What went wrong on the way:

- An addition first needed the former majority only to commit. The model check found a leader that could then neither commit nor
  resign. Elections and resignations now count both majorities.
- Only the commit mark showed that a removal had committed. A fault run killed all nodes just after `replace-node`, and they waited
  for the removed node for ever. A second entry now proves it, before the command returns.

[A review](review.md#the-recovery-rules) found three more ways through these rules, and closed the growth from five to eleven. Asking for the word up
to seven members would have closed that too, but only for clusters of up to fifteen, and five or seven could no longer start unattended.

### Damaged logs: 130 of 200

Each node cut its log at the damage and voted as if whole.

| Option | Why not |
|---|---|
| Count a cut log as an empty disk | Nine flipped bits stop the cluster, though every entry has eight copies. And the cut destroys copies |
| Logs with holes, which the elected leader fills | Every path of the core must allow for holes. A store that needs the entry cannot even open |
| Drop a damaged entry once the others all lack it | Four of them may be old. One flipped bit on top would then lose receipts in silence |
| **Keep the remains, and mend before taking any part** | |

A node that is mending is simply absent, so the core has no rule for damage at all. Pieces of different logs are known to fit when
they share a term. The model check found the limit of that: a term's last entry, damaged on the only disk that has the next term,
cannot be told from another branch's. That node waits.

Nine real nodes went through 24 cold starts with 13 to 23 faults each, in any file of any log: flipped bits, and on four nodes also
zeroed pages, cut files and deleted ones. Each was back in 0.8 to 2.9 s on a busy machine, with every receipt.

## The price

Five restarts need all nine back. With a machine gone for good, a power cut needs an operator, although the other disks are almost surely
fine. We keep this because the same sight is also what a lost commit looks like.

## The model check

`stateright` explores the real core, with time stopped and every timer due. A step is a restart on any earlier disk or with any entry
damaged, or one cause (a timeout, a mending, a proposal, an addition, or held messages) spreading through any group of nodes for any
number of hops. Every state is checked for one leader a term, no lost commit and no early recovery, and for committing again once healed.

| Scene | Steps in `cargo test` | Distinct states | With `MODEL_STEPS=4` |
|---|---|---|---|
| Three nodes, from four starts | 3 | 278,664 | 7,429,259 |
| Two nodes and a newcomer | 3 | 25,775 | 626,473 |
| Five after a power cut: grown from two, uneven, or with a removal in doubt | 2 | 28,355 | 1,547,521 |

All pass, the last column in four to seven minutes on eight shared cores.

| Planted bug | Model check | Storms | A story on nine nodes |
|---|---|---|---|
| Old founders muster | 3 steps | Yes | Yes |
| A muster without late nodes | 3 steps | Yes | Yes |
| A vote with a cut log | 3 steps | Yes | Yes |
| Growth with members behind, or past twice an earlier size; a newcomer commits its own addition; no wait for a removal in doubt | Needs over five nodes | Not tried | Yes, each |
| A second vote; a recovering node's vote or copy counts; an early admission; a muster of a bare majority | Up to 4 steps | Yes | |

It is a bounded check, not a proof. Steps are coarse, only one batch of messages is held at a time, and writes are durable
at once. Nine nodes and lost writes are covered only by the seeded simulation ([consensus.md](consensus.md)).

Seeds 400,000 to 409,999 pass: 882,851 faults, 123,411 old or empty disks, 131,447 mended logs and 22,469 changes of members. In 276
the cluster rightly stays stopped, for a damaged entry with no copy that is known to fit. An earlier batch had one failure, of
liveness: two candidates' retries were rounded to the same heartbeat, and split thirty votes in a row.
