# Lost and removed nodes

0.2.0 lost receipts in two ways, and gave one piece of advice that could have lost more. All three were shown on real processes.
[The argument](../docs/consensus.md#why-nothing-is-lost) for today's rules is in the docs. The options were reasoned, and only the chosen
ones built. Each old rule lives on as a planted bug.

## A forced start: 50 of 50 receipts

One machine was gone and one disk empty. The manual said to restart a majority with `--force-start`, and the first five that heard each
other for 3 s went on, although three sound nodes held every receipt. The flag said "some are lost", and left the cluster to guess which.

| Option | Why not |
|---|---|
| Wait longer, or leave empty disks out of the majority | An old disk does the same as the empty one, and no wait is long enough |
| `--force-start=0,3` on a node | Each damaged node must be restarted with it, and a flag can be left in a unit. A node knows only the members in its own log, which may be old |
| **One operator's command, `resume --lost`, that needs the vote of every member not named** | |

The command carries the operator's list of members too, so four old founders wait for the five that joined. It is repeated while the command
runs, and lapses 5 s after. Without that, an order that failed today would take effect whenever the last node came up. A node with a damaged
log has no core yet, so it gets the same order, and gives an entry up only in an attempt in which every other member answered and nothing more was found.

Force used to override a node that knew of a commit which the best log lacked. It no longer does: the operator must name one side.
One case is left that no rule can decide. An entry of term 2 commits under term 4, every copy of the term 4 entry is lost, and a rival of term 3 survives
beside a copy of the first. If no disk marked the commit, the same disks arise when nothing committed in term 4, and the rival is then the right choice.
That takes a majority of lost or old disks.

## A removed founder: one nonce receipted twice

Five founders grew to eleven, after one was removed as the rule demanded. The four others came back on old disks, the removed one on an empty one, and the five
mustered. The rule had assumed that a removed node is never started. The simulation found this, and 0fbd068 changed the story instead of the
system. The story is back as it was.

| Option | Why not |
|---|---|
| Ask for the operator's word when a muster rests on an empty disk | The removed founder does the same with its own disk, if it died before the growth. And every power cut with one new disk would need an operator |
| Ask for the word whenever five muster | Clusters of five would no longer survive a power cut unattended, and six grow to thirteen |
| The node records its removal, and nothing more | One that was down when it was removed never learns. Four old disks and that one are still a minority of eleven |
| Log that the node has recorded it | A new kind of entry, and so a new format, for clusters of eleven or more |
| **The node records it beside its keys, and growth counts a node as gone only on the operator's evidence** | |

`remove-node` asks the node to record it, notes the answer in `operator/cluster.toml`, and `add-node` hands that list to the leader. Losing the list
only refuses growth. `--destroyed` stands in for a machine that can never answer. The operator's own copy of the folder gets the mark too, since it is what would
be deployed again.

## A member was told to delete its folder

A node believed that it was removed when most of its members did not list it. Four old disks and one that lagged were enough. Now one node's word
does, but only if it has caught up, and has seen commit both the removal and the entry that repeats it.

- **Why the repeat.** A muster waits for a node whose removal is in doubt. Had that node already fallen silent, a power cut would need a forced start.
- **Why caught up.** After `restore`, the first part of the log names other nodes by the same ids. A node that has copied only that far would dismiss a founder.
- **An id is never used twice.** The commands already saw to that. Now the core does, and the storms keep machines in reserve.

No message now says to delete data. Even a committed removal does not prove that safe, since a node that was named as lost may hold the only copy of what
was given up. So `remove-node` speaks only of the keys.

## What 0.2.0 could not detect

Where two worlds leave the same bytes on every disk that is heard, a rule can stop in the bad one only by stopping in the good one too. So for each case the
question is whether the good world may be made to stop.

| Case | Now |
|---|---|
| A majority of old disks | Excused by the design. The good world is any power cut. [Narrowed](#a-note-outside-the-data) to folders that go back whole |
| A removed node that runs | Closed, above |
| A node whose addition failed | Closed. Its log listed five, and so let four old founders muster without the operator's word. The shorter of the two lists now decides |
| Five that an earlier release let grow to eleven, all on disks of that time | The good world is the upgrade of any cluster of 5 to 15, so no rule that lets those start by themselves can tell. The bad one is visible beforehand, in the leader's log: `status` reports it until a node of that time is silenced. Closed from the first upgraded run on by [one founder's note](#a-note-outside-the-data). That leaves five folders that all go back whole, which is why the warning stays |
| Four founders get their first folders again within the hour | Closed. The good world is a first start of four, which now needs `resume` like any other start of four, and the `made` file is gone. Spoiling the operator's copies in `add-node` came first, and missed copies taken elsewhere. Refusing growth to nine in the first hour would rest on the clocks of the four old nodes, which may be wrong |
| A last write that is damaged before the commit mark is synced | Closed for a majority of damaged or empty disks: a write that is unreadable, and not just short, makes its disk count as empty. Four old disks and one such write are the same bytes as a power cut that tore the leader's write. Telling them apart takes a second fsync before each acknowledgement, or an operator after any torn write. Five faults alone are no excuse, since past a minority the design allows a stop and not a loss. The excuse is that no disk shows a *committed* entry to be missing, so all five count as old. So do four old disks and an empty one: an empty disk is byte for byte the first disk of a node that was added. A narrower rule is possible and not built: stop when no log reaches past the unreadable write. It would make some real power cuts wait for an operator |

## A note outside the data

The design forbids a start "while a disk shows that committed entries are missing". A node's folder did show that, unheeded: when only `data/` goes back, the file
`settled` still names a later block. Two old disks and an emptied one, among five, would have lost every receipt since the copies.

| Option | Verdict |
|---|---|
| `keys/grown`: in a cluster of eleven or more, note the entry that names the members, and count an older log as empty | Built first. Five old founders, two with the note, lost 50 of 50 receipts, since two empty disks are a minority |
| The same, and send it in the answer to a poll, so that one note stops the muster | Built next. It closed that case and no other |
| Go by `settled` | It is 2 s behind, and names a block, which consensus cannot compare with a log |
| **`remembered`: every node notes its last applied entry, and the rest as before** | Chosen. `keys/grown` was its special case, and is gone |

The note is never needed, so the argument in the docs does not rest on it, and the other tests still blank it when a disk goes back. It can only stop a muster, and only
if a committed entry is on no log, or a majority of the disks are at fault. A hundred storms in which notes outlast their disks check that. Its checksum covers the
cluster's certificate, because a restored folder may be copied over a lost one.

## A block that never was

Cold starts under load aborted a node: "it is told of every block, once". It had led, been cut off, and kept a tail of uncommitted blocks on its disk. The new leader's entries replace those
in memory at once, and on the disk a few fsyncs later. The herald, which runs ahead of the disk, read its way up from the store's last flush in batches, and one batch reached into the old
tail. It took those blocks for the committed ones. The abort was the lucky outcome: a herald over 16 MiB behind on a serving node could have answered a call from such a block.

It now takes from the disk only what comes before the entries in memory. The other readers were checked: the applier stays within what is durable, and the loader compares each entry's term.
The simulation could not find this, since its herald reads the log as the core sees it. A test of `replication` holds the disk back instead.

## A cold start beside empty disks

A node had no core until it had copied the chain, so a muster waited for the copy: over 20 minutes at Quillmark's size. But all that a muster learns from
an empty disk is that the node's last run is over. A *stand-in* now says so from the first moment, and grants its vote. It stores no term. That is safe
because a disk that is emptied again after each vote is one old disk, and the node counts as one until it has recovered. A muster still needs a majority
that can store entries, or its winner would only resign.

Starting the real core on the empty log was the other option. The leader would then send the whole log, which the copy from followers exists to spare it.

A stand-in speaks only for a disk that shows nothing. One whose log is gone but whose store is not does show committed entries, and is waited for as before.

## Checks

| Planted bug | Model check | Storms | A story |
|---|---|---|---|
| A forced start by a bare majority | Yes | Yes | Yes |
| A forced start by the members of an old log | Yes | Not tried | Yes |
| A muster past an entry that a node remembers | Not tried | Needs a majority of old disks | Yes |
| A dismissal before the removal has committed | Yes | Yes | |
| Growth past a removed node that may not know; a failed addition that makes four founders five | Needs over five nodes | Not tried | Yes, each |

The model check has two new scenes of five nodes. `Forced` starts from three blackouts, with old disks and any one or two members lost: 49,855 states at one step.
`Shrinking` removes a node, which may then start on any old disk: 115,535 states at two steps. A storm can now end in a power cut and a forced start, with the
other members starting up to 6 s apart. Its judge excuses only entries that no other member has on a whole log.

The model check showed one wait that we had not foreseen. A log that holds an uncommitted removal can be the best that is left, and the lost are then half of its
members. The node asks for stand-ins on empty disks.

Seeds 1,000 to 2,999 pass with either ending: 192,290 faults, 23,817 old or empty disks and over 4,000 changes of members each. One forced ending stays stopped, with
no copy of even the first entry.

On nine real processes, the case that lost 50 of 50 now loses none, with an empty disk or an old one. The command fails while the three holders are down, and takes
3.2 s once they are up. Twelve more rounds kept all their receipts with four of the five holders gone, empty, old or damaged, and the fifth 5 s late.

Cold starts under load, on 5 to 10 processes, cut the leader off, cut the power, and then make up to a minority of the disks old, empty, damaged or lost, between additions and removals. The
abort [above](#a-block-that-never-was) came in the seventh round. With it mended, 92 rounds kept all 686,185 receipts. Two forced starts had to be asked for twice, because mending read each record by itself,
and took 14 s for 9,440 entries on `gp3`. It now reads a run at once. The logs also showed 15 false reports of damage, each from a read that a truncation had overtaken. Such a read is now made again.

What went wrong: the record was first written through a draft file, as settings are. The node, its admin port and the operator all write it at once, and one lost the race for
the draft. It is now an empty file.
