# A cut-off minority advised a forced start, which forked the chain

Status: partly fixed

**Found by** the core tester. Four of nine were cut off with the operator. Their alarms advised `resume --lost` on the five, and then a new machine with one of their keys. Both sites gave receipts for one nonce, and the five stopped when the link returned.

**Cause.** Nothing told a dead machine from one that cannot be reached, and no message said that it matters.

**Fix.** A machine that refuses the connection runs no node, and a silent one may. `resume --lost` now refuses when the silent members that it names, with the empty nodes that may stand in for others, are a majority. It says why, and
`--lost-are-stopped` gives the operator's word. Both alarms warn too. No program on one side of a cut can check that word.

Asking for the word whenever a majority is named was the other option. It would ask for it where the machines plainly run no node, and teach operators to add it by habit.

**Test.** `members_that_may_only_be_cut_off_are_not_forced_out_without_the_operators_word`, in `crates/cli/tests/recovery/forced.rs`, which fails on 0.3.0. The tester's script exits 0.

The last tester forked the chain again, with a replacement that was started from its first folder, or from a copy of the running one. Those now count as the empty nodes do:
`a_copied_folder_may_stand_in_for_a_member_that_is_only_cut_off` failed before. A snapshot of a whole volume still passes for the original: `a_snapshot_may_stand_in_for_a_member_that_is_only_cut_off` is expected to fail. Counting every node that recovers would catch it, but would ask for the word
whenever one machine is silent in a cold start.

That tester also started the replacement while the command waited for it. The command then refused, but its earlier order had not lapsed. No order is now given while members that do not answer could tip the count:
`no_order_is_given_while_a_member_that_is_down_could_come_up_as_such_a_stand_in` failed before.

The next tester forked it twice more. That count had left out a named member whose port refused, and a copy on a file system without birth times. Both count now, and both tests have that case, which failed before.
A node that has yet to open its log is waited for, where it used to count as empty and end the command.
That fix made the command wait for removed nodes that an old roster listed, which `an_old_roster_does_not_count_removed_nodes_towards_a_majority` caught. The log's list is now checked first.

**Cost.** A forced start needs one more flag if some of the lost are silent, and a majority are silent, down, or on folders that may be copies. A firewall that rejects connections passes for a stopped node, and so do new machines in the place of every lost one.
