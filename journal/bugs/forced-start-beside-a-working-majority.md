# A cut-off minority advised a forced start, which forked the chain

Status: fixed

**Found by** the core tester. Four of nine were cut off with the operator. Their alarms advised `resume --lost` on the five, and then a new machine with one of their keys. Both sites gave receipts for one nonce, and the five stopped when the link returned.

**Cause.** Nothing told a dead machine from one that cannot be reached, and no message said that it matters.

**Fix.** A machine that refuses the connection runs no node, and a silent one may. `resume --lost` refuses if any member that it names is silent, or cannot be asked. It says why, and
`--lost-are-stopped` gives the operator's word. Both alarms warn too. No program on one side of a cut can check that word.

**Four fixes failed first.** Each asked for the word only if the silent could be a majority, so as not to teach operators to add it by habit. So each had to count the nodes on this side that might have a twin on the other,
and a tester forked the chain with one that it missed:

| It counted | It missed |
|---|---|
| Empty nodes | A replacement that was started from its first folder, or from a copy of the running one |
| Copies too | A replacement that was started while the command waited, after its order had gone out |
| Unnamed members that were down too | A named one whose port refused, and a copy on a file system without birth times |
| Those too | A snapshot of a whole volume |

Nothing tells a snapshot from its original, so only a node that has never stopped is known to have no twin. To rule out a majority elsewhere, half of the members would have to be such nodes, and those hardly need a forced start.
So the count could prove nothing where it mattered. It is deleted, with the field of the status that served it.

**What the operator still vouches for.** A firewall that rejects connections passes for a stopped node, and so do new machines at the addresses of every lost one. The command gets the same answers as when those nodes' processes or disks have died,
which is the common case. Naming a member is the operator's word there, as the manual says.

**Tests.** In `crates/cli/tests/recovery/`, each of which failed before its fix: `members_that_may_only_be_cut_off_are_not_forced_out_without_the_operators_word`, `a_copied_folder_may_stand_in_for_a_member_that_is_only_cut_off`,
`no_order_is_given_while_a_member_that_is_down_could_come_up_as_such_a_stand_in` and `a_snapshot_may_stand_in_for_a_member_that_is_only_cut_off`. The testers' scripts exit 0.

**Cost.** A forced start without a machine that is off needs one more flag.
