# A read fault that passed cost the only sound copies of receipted blocks
Status: fixed

**Found by** the tester of the recovery fixes. At a cold start two of five nodes could not read their logs' ends for 6 s, and the third holder was damaged or empty.
The cluster stayed down, and the forced start that its alarm advised lost 20 of 20 receipts. No release has this bug.

**Cause.** A node put zeros in place of what it could not read once enough peers answered, and never read the old file again. An answer does not show that a peer holds those entries.

**A first fix** asked for every other member's answer, and not a majority's. That left one such node beside two damaged holders, which a test then showed. It also made two nodes with bad sectors wait for each other.

**Fix.** Safety no longer rests on who answers.

- The old segment becomes one of the log's remains (`log/src/remains/unread.rs`), in which a bad sector reads as zeros for as long as it is bad. Each attempt to mend tries one of them again.
  A node that has gone on without them keeps trying until it has caught up, and restarts in place if they show more entries.
- No log gives up an entry while a member has such sectors, unless the forced start names that member. After a forced start the file stays in `given-up-N/`.
- A manifest is replaced only while half of the other members have opened their stores, since the store goes with it.

The wait between two nodes needed no looser rule. A node that cannot open its log votes meanwhile as an empty disk, and only for a log as good as its commit mark and the best record that it can read.
It writes nothing for that, so a fault that passes leaves no trace. It replaces the file once there is a leader, or if it alone can read the best entry and a majority answers.

**The tester of this fix broke it five times.**

- A node that had gone on without its sectors voted in a forced start that did not name it, and a receipt past its commit mark was lost. It now ignores a forced canvass until an order names it, and `resume` says so.
  That fix [had a bug of its own](H-abandoned-force-keeps-cluster-down.md).
  `entries_that_no_mark_names_are_taken_up_when_they_can_be_read_again` has that step, and failed without it.
- What a node could read was read once, so two whose faults then shrank waited for each other. It is read again every few seconds:
  `a_minority_that_can_read_the_best_log_only_after_a_while_does_not_hold_up_a_cold_start`.
- A copy that did not fit filled the disk for good. It is removed when it fails, and at a start. The test of [a full disk](H-full-disk-with-a-bad-sector.md) checks the first.
- A node cast no vote if the bad sector was in a file that damage had already set aside, or if its mark was damaged, though its last record could be read:
  `a_minority_that_cannot_read_and_is_damaged_too_does_not_hold_up_a_cold_start`.
- Nor did one with no log and no room to make one: `a_cold_start_does_not_wait_for_room_on_a_disk_that_is_empty`. And without room, each attempt to set a segment aside left one more folder:
  `attempts_to_set_a_segment_aside_that_fail_leave_one_folder`.

By reading, the tester also saw that a peer was asked about its unread sectors only after it had listed its entries, and that no answer counted as none. It is now asked first, and must answer.
The two tests in `rejoin/src/mend/tests.rs` fail without that.

**What that vote risks.** Before it, such a node never started, and the cluster waited. Now it counts as what it may be, a disk that has lost its last writes. That loses nothing within four faults of nine:

- A receipted block has five holders. The vote can pass over it only if this node is one, and no other refuses the candidate.
- A holder refuses unless its disk is old, empty or unreadable too. One whose log is merely damaged casts no vote until it is mended, so any number of those are no risk.
- So all five are at fault. If each shows it, the muster waits, since it counts unreadable disks with the empty ones. At least one must be an old disk that [shows nothing](L18-old-folders-and-one-empty-disk.md).
- The node also refuses any log that lacks its commit mark or a record that it can read, and its `remembered` stops the muster like any other. With no sound mark it votes only if no bad sector hides its log's end.
  So the blocks at risk are those of the last second before a power cut, and the old disks must be so recent that it has noted no later sync of theirs.

That is the case of a torn last write beside old disks, which the promises have always left out. No rule can wait in it and keep the tolerance. Take the same disks, but let the old ones be sound, and their power fail at the instant from which they date.
Every message of the start is the same. That is a power cut and one bad sector, after which the cluster must start by itself, and the sector may never heal. Where it does heal, waiting for good would have kept the blocks, but a bounded wait would only move the line.

**Weighed and not built.** Blanking for any majority, now that it destroys nothing. A node would then count as emptied after every fault of 2 s, and two of them beside one new disk would need a forced start.

**Tests.** The three in `crates/cli/tests/rejoin/last_copies.rs` failed before the fix, as did `a_minority_that_cannot_read_does_not_hold_up_a_cold_start` and its sibling with the best log.
`a_fault_that_passes_does_not_cost_the_only_copies_of_blocks` is the tester's case.

**Cost.** A start with bad sectors scans that segment a few more times. Peers have one more request. A forced start may leave a segment on the disk.
