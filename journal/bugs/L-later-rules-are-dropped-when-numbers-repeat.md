# Later rules were dropped when a cluster went back to the history from before a forced start
Status: fixed from version 6 on

**Found by** the tester of the operator's tools, a model, as a lead, and then reproduced. A forced start with `--lost-archive` gave up a `set-rules`, and another followed. A second forced start went back to the first history. It exited 0, and the first change stayed in force.

**Cause.** A block heeds only a revision whose number is above its parent's, and both histories had given out the same number. If the kept history had more revisions, the next `set-rules` was passed over too.

**Fix.** If the later orders lack the kept state's last revision, theirs get new numbers after it.

**Test.** `later_rules_hold_though_the_kept_history_has_other_revisions_with_their_numbers`, in `crates/cluster/tests/decrees.rs`.

**Cost.** None on a payment's path.

**Left open.** Before version 6 every node must apply the order as 0.5.0 does, so a forced start there still drops them. A restore raises the version first.

`later_rules_of_another_history_hold_before_the_upgrade_too` is expected to fail.
