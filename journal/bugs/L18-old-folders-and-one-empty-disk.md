# L18: four old folders and one empty disk started without receipted blocks

Status: partly fixed

**Found by** the project's own argument, and shown by the tester of known bugs: 50 of 50 receipts were lost, with no alarm. That is five faults, so the cluster may stop, but it may not lose.

**Cause.** A folder that goes back whole takes its `remembered` file along, and so looked like one that had only restarted.

**Fix.** That file now also says when it was itself made. No copy of a file has its original's time of birth, so a folder that was put back file by file shows it, and a muster counts it with the empty disks.
A minority of them stops nothing. If no folder shows itself to be an original, the cluster starts as before, since that is how a stopped cluster is moved or cloned. The inode's number was the other candidate, but ext4 reuses it at once.
The time of the last change would also catch a copy over the old file, but `chown` moves it, which some platforms do at every start.

The mending tester then broke the first version twice. A copy that left the note out, as the manual advised, showed nothing, and lost 20 of 20 receipts. A commit mark with no note now counts as a copy. And a move had to leave *every* folder
a copy, so one empty disk, one damaged note, or a power cut after the first node had renewed its note kept a moved cluster down. Now only a proven original speaks against a move, and a folder that came as a copy
is none for its first minute. Both have tests in the same file, which failed before. The scripts exit 0, except that the power cut never came soon enough to show anything, so only the project's test covers that.

That minute then hid later copies, as the core tester saw by reading: a node that stopped within it never counted as an original. It now does beside a copy that remembers its term or a later one, which cannot be from before the move.
`folders_that_stopped_soon_after_a_move_still_show_later_copies_for_what_they_are` failed before.

**Tried and dropped:** waiting when no log reaches past an unreadable write. We stopped nine simulated nodes at 500 instants, with syncs of 1 to 2 ms, and counted those at which a write was under way that no disk had finished:

| Blocks a second | Such instants |
|---|---|
| 1,000 | 475 |
| 100 | 42 |
| 4 | 4 |

So nearly every power cut under load would need an operator, on any disk that leaves a torn write unreadable and not just short. That case is tolerated, and must resume by itself.

**Snapshots.** A snapshot of a volume keeps its files' ages, and this entry once said that nothing could show it. That overlooked the other nodes, in two ways:

- They have heard from it since. Each node now tells the others which entry it has synced to `remembered`, and they note that in their own. A poll's answer carries those notes, and a node whose own is sound
  and earlier counts with the empty disks. A synced note never goes back on a disk that is not old, so no tolerated case waits for this. The log's end would not do in the note's place, since a copy moves it before the muster ([L13](L13-copying-hides-an-old-disk.md)).
- Members that joined after the snapshots may be running, with the newer log. Only a forced muster listened for such a stranger, and the founders won the race. Every muster now listens, and waits if it hears one.

**Weighed and not built:** waiting whenever a disk is empty and the rest cannot prove their age. That is every power cut beside one new disk, which must resume by itself.

**What remains, and why no rule can tell it.** Let *t* be the time of the snapshots. What is left is a history in which no sound disk, and no node that runs, heard from an old disk after its first sync past *t*. Build a second history: the same up to *t*, when
the power fails on the nodes that were snapshotted, and the empty disks are put in. The others do as they did, since they heard nothing that they noted. Every disk then has the same bytes and the same times of birth in both, so every message of the start is the same,
and a rule can only do the same in both. The second has a power cut and a minority of empty disks, and must start by itself. No clock helps, since an outage may last for any time. The forms of it:

| Old disks that make a majority, alone or with empty or torn ones | Are the same as |
|---|---|
| Snapshots of whole volumes, or copies written over the old files, taken while the other nodes were down or cut off | A power cut at the instant of the snapshot, beside new disks or a torn write |
| Snapshots of every volume, of one moment | A power cut at that moment |
| Copies of folders that an earlier release last wrote, such as the five founders of a cluster that it grew to eleven, while the later members are down | The upgrade of that cluster, at that instant |
| Copies of every folder that is left | A move of the cluster at that instant |

**Two narrow cases were left at first.** Real nodes lost receipts in each, in five runs of five, and in none of five after these fixes.

*Another node outlives the snapshot by under 5 s,* and so hears of no later sync. We had taken that to need a sync for every block, but the log's own will do: an applied entry is committed, and durable in that node's log.
So each node also tells what it has applied, and one whose log ends before that counts as old. Both notes stay, since a copy can move the log's end and not the synced note. The window is now the next block, the 250 ms between messages and the
100 ms between writes of the note. A witness that loses *power* keeps only what it had synced, so there it is up to 5 s more, where it was up to 10. Only a sync or a message for every block could close the rest.

The others' logs prove too little by themselves. A commit mark shows that a majority held an entry, so with *h* holders left it shows that a majority less *h* went back. The node with the mark is a holder, so that never passes a minority.

*A later member that is still copying its store* did not show its log to founders that do not ask it, nor did one whose disk fails. Both now poll with what they know to be committed. Their logs' ends would not do: one that cannot lead
could then hold up a tolerated start with entries that never committed. A muster used to forget a stranger with each round of polls, and could have slipped in between two of these, or just after the copy. It now heeds one for 3 s.
Such a node once hid what it had heard too: `a_majority_of_snapshots_waits_beside_nodes_that_must_copy_their_stores` failed before that was fixed.

The tester of that fix lost 20 of 20 receipts beside a later member whose *log* was damaged, empty or failing. It had no commit mark to show, and no stand-in while it waited to mend. The poll now shows `remembered` too, and a stand-in
starts, with no vote, at the first failure. `one_whose_log_does_not_open_shows_what_it_remembers` covers the poll. Only the tester's script covers the early start, since real nodes cannot be made certain to have heard a stranger.

The next tester made that disk *hang*, so that no attempt ever failed, and lost 20 of 20 again. That stayed open in 0.4.0. Starting the stand-in before any work on the disk should close it, but changes every start, and there was no time to test that.
An expected failure for it timed out before its assertion, for a cause that was not found, and was left out.

Having *every* member with a failing disk poll was tried first. It tells no founder anything, and with the added messages a story of slow elections took 31.6 s of its 30. Only later members do.

**Snapshots of every volume, seconds apart, cannot start by themselves again.** 0.3.0 started from them. Say that three of five are taken at *t*, and the other two 10 s later, by when those have noted later syncs of the three.
Build a second history: the two lose power at that later instant, the three go on giving receipts, and are then put back to *t*. All five disks have the same bytes and times of birth in both. The second is
this very bug, and must wait, so the first must too. The operator knows which it is, and says so with `resume --lost`, naming the nodes that the alarm lists. They run, so the newest of all five logs is kept, as in 0.3.0.
That one command is the cost. It is needed only if a majority of the snapshots are each from before an entry or a sync that another has noted, which under traffic is half a second.

**Tests.** `folders_from_copies_and_an_empty_disk_that_make_a_majority_wait`, in `crates/cli/tests/recovery/signs.rs`, fails on 0.3.0. Another shows that moved folders start. Both modes of the script exit 0.
In `snapshots.rs`, two tests fail without the notes of others. The founders' test lost its race in three runs of six before, and a story of the simulation loses it every time.
`snapshots_wait_if_another_node_has_seen_only_their_logs_move_on` fails without the applied entry, and two stories, `old_founders_wait_for_later_members_…`, fail if strangers are not heeded.
In the simulation every commit is witnessed at once, and no tolerated storm waits for that. `a_minority_of_snapshots_stops_nothing` holds the rules to their bound. `snapshots_from_just_after_the_others_stopped_and_an_empty_disk_wait` is expected to fail, for what remains.

**Cost.** `remembered` has two more lines, which earlier releases ignore. Moving a majority of the folders, but not all, while the cluster is stopped now needs `resume --lost`, which then loses nothing. So may putting back snapshots of every volume that were
taken one after another. A cold start takes 370 ms longer, of which 250 are for links to come up, which the simulation does not have.

## Three more forms, closed in 0.5.0

A review of the proof above found two gaps. It compares only disks. And its second history, in which four members had long been down when five lost power and one came back empty, has five faults, so nothing says that it must start.

**A volume goes back while its machine stays up.** The note is now also written to `$RUNTIME_DIRECTORY`, under the cluster's stamp and the node's id, and the later of the two counts. It names a committed entry, so no tolerated start waits for it.
It costs ten unsynced writes a second to a tmpfs.

**Members that were away, beside an empty disk.** A muster now counts them together, and waits if they are a majority. The question was how to know that a member was away:

| Option | Why not |
|---|---|
| Its log ends well before another's note | No count of entries is a time. Eight seconds were 8 entries on an idle chain, and one power cut under load spreads the logs further |
| A wall clock in each note | A minority of clocks may be wrong, and would then stop a tolerated start |
| Silent for 5 s, by the witness's own clock | A node that outlives a power cut, or was paused, would name everybody |
| **Silent for 5 s before a majority was last heard** | Chosen. It needs only a steady clock, and never names more than a minority |

The set is a fourth line of `remembered`, and is synced whenever it changes. A member that has got past [a recent entry of the witness's](H-unheard-member-counts-as-away.md) does not count, so an old disk cannot accuse one that came back long ago.
The honest case that now waits: members are away for over 5 s, the rest stop, and other disks come back empty or torn, so that they are a majority together. A shutdown of one machine after another, and then one lost disk, is such a case.
`resume --lost` then loses nothing, as a test shows.

**A later member whose disk hangs.** It now shows what it remembers as soon as its peers' port is open. The earlier attempt at a test had timed out, and the new test, run against 0.4.0, shows why: the first read of `data/` was not in the opening of the log,
but on the main thread before any port was open, where the node read `data/unpacked` and the commit mark. Starting the stand-in first in `Site::open`, as planned, would have fixed nothing. Both reads now come later.

**What still remains** needs every machine whose disk went back to have rebooted, and either a majority of snapshots with no empty disk, or snapshots from within 5 s of the others' stopping. The proof holds for both, since each is a tolerated power cut byte for byte.
A later member whose keys or `remembered` hang too is as good as down.

**Tests,** in `snapshots.rs`: `snapshots_wait_if_one_of_their_machines_has_stayed_up`, `snapshots_and_an_empty_disk_wait_if_the_other_members_had_long_been_away` and `snapshots_of_all_the_founders_wait_for_a_later_member_whose_disk_hangs`.
Two more hold the new wait to its bounds. The simulation's nodes do not note who was away, so only these cover that rule.

## A volume goes back, and its machine reboots

The [independent tester](../replaced-tests.md) saw that the proof takes the node's volume for the machine's only disk. The record is now also written to `$CACHE_DIRECTORY`, on the system's disk, and the latest of the three counts.
The copy in memory stays, for a machine with one volume. A cache folder suits it, since the unit can provide one outside `/var/lib/forewarn`, and losing it only claims less.

| Could a tolerated start wait for it? | No, because |
|---|---|
| A power cut leaves it later than the node's own | It names an applied entry, which is durable in the log |
| It names what a forced start gave up | The forced term is later. It is also synced before the node's own, so it cannot keep such an entry for longer |
| It is torn, or the system's disk cannot be read or written | It claims nothing. Unlike the node's own, a failed read does not count as an empty disk |

**Cost.** Ten small writes a second and a sync every 5 s on the system's disk. A slow sync there delays the node's own record. Putting every volume back on purpose, on the same machines, now needs `resume --lost` after a reboot too.

**What remains** also needs the system's disk of each of those machines to have gone back, or been replaced. A power cut can take the copy's last 5 s.

**Tests.** `snapshots_of_every_volume_wait_beside_the_systems_disks_until_one_forced_start` fails without the copy. Two tests in `record/tests.rs` cut the power at each write after a forced start, and spoil the copy.
`snapshots_wait_if_one_of_their_machines_has_stayed_up` timed out once on a busy machine. With a pause of a second after its payments, the cluster rightly waits, but with an alarm that the test did not know: node 0's copy then shows node 1 to be old too. It now accepts that alarm.

## A hung system disk stopped the record

A second tester put `$CACHE_DIRECTORY` on a FUSE volume, and stopped its server. One thread wrote the copy and then the node's own record, so both stood still while the nodes gave receipts.
Every `data/` was then put back, and the cluster started without **20 of 20 receipts**. With no hang it waited. So the copy had opened a loss that the record alone had closed.

The copy now has its own thread. Only a node that has given up what it remembered still syncs the copy first, once. Dropping that order too was tried, and the test of power cuts after a forced start caught it.
`old_disks_wait_although_the_systems_disks_had_hung` fails without the fix. A system disk that hangs on reads still holds up a start, as it would the reading of the program.

That tester read the proof of what remains, and found no gap: with the system's disks gone back too, and a reboot, no byte on any machine differs from a tolerated power cut's.
