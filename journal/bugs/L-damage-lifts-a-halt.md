# Damage to `data/alarm` on every node lifted a halt
Status: fixed. The mechanism below has been [replaced](L23-halt-is-forgotten.md)

**Found by** the last tester. A cluster was halted for a wrong block, and stopped, and one bit of that file was flipped on each node. It then took payments and served the wrong balance, with no alarm.
That is past the tolerated faults, where a cluster may stop but may not answer wrongly.

**Cause.** A node removed a damaged file once a scan had found that its state matched the root, and counted on its peers for the halt. So "I have forgotten" became "there is none", and a wrong block's root can match.

**Fix.** The file is renamed to `alarm.lost`, and while that is there the node is *unsure*, which has the effects of a halt (`audit/src/rotation/certainty.rs`). It asks its peers, and is sure again once a majority that are sure have answered.
The tolerated faults always leave so many. One peer would not do, since an emptied node knows of no halt either. For the same reason every node has the alarm while it hears that no majority can be sure: else an emptied node could lead, and commit.
`clear-halt` ends the doubt on every node, after its usual scans, and says that there may have been a halt.

**Weighed and not built.** Withholding the vote leaves no leader, which `clear-halt` needs. Raising an ordinary halt at the head would name a wrong block that may be sound, and a restore to just before it would keep the real one.

**What the tester of this fix broke.** At first an outnumbered node became unsure itself, durably. After a passing fault on a majority, each node that restarted was outnumbered again at once, and only `clear-halt` helped.
Now that state is derived from the peers' last words, is not saved, and does not keep a node from answering. That also removed two timers. `doubt_from_a_passing_fault_ends_as_the_nodes_restart_one_at_a_time` failed before.

The next tester broke that in turn: with three of five unsure and one of them stopped, an emptied node that restarted took the silent one for sure, and led. A node that knows of any unsure peer now has the alarm until a majority
has *said* that it is sure, which the tolerated faults allow. `an_empty_node_that_restarts_does_not_take_a_silent_member_for_sure` failed before.

And a node whose scan contradicted the root gave up its store's manifest, and then, on finding a donor, its parts. After a wrong old value every state does, so a majority deleted their stores for copies that could never pass.
The store now stays until a copy has passed, which [needs room for both](H-no-room-beside-a-wrong-store.md). `stores_that_a_wrong_root_discredits_are_kept_when_records_of_the_halt_are_lost` now has donors. The old program fails it already at the alarm's words, so the deletion itself was seen only by the tester's script, which passes with the manual's new steps.

**The same mistake elsewhere.** Damage to `data/retired` on every node brought a wrong program back. A node that cannot read it now uses none until a peer has said which are retired, or a majority that none is.
The first version lacked that second half, taking the file to exist only if some were. A restore always writes one, so the tester of this fix turned a node's programs off for good with one bit.
`a_damaged_record_of_retired_programs_is_replaced_once_a_majority_knows_of_none` failed before that was mended. Until it knows, the node gives no backup, which would record that none is retired.
Losing `data/audited` everywhere moves the audit's beginning to the head, as an upgrade does, and the blocks before it are not taken for sound.

**Tests.** In `operator/halts.rs`, `a_halt_outlasts_damage_to_every_nodes_record_of_it` and two about failed reads fail on the old program. Another holds a minority to stopping nothing.
`a_program_stays_retired_although_every_nodes_record_of_it_is_damaged` failed before too. The tester's script exits 0 with failed reads, with flipped bits, and with neither.

**Cost.** Two kinds of message, and one file. [The flag on a payment's path](../cost-of-0.4.0.md#a-flag-for-retired-programs-and-numbered-pings) takes no CPU that a run shows. Damaged files on half the members or more now need `clear-halt`, even if there was no halt.

**What remains.** If every record is lost and a *majority* of the nodes are emptied, those vouch for each other. The first version, in which an outnumbered node gave no answer, did better, and kept a cluster stopped after a passing fault.
`doubt_outlasts_the_emptying_of_a_majority` is expected to fail. On real nodes the audit then found the block again, in two runs of two, but one payment came first in one of them. And a file that is *deleted* on every node looks like a cluster that never had a finding.
