# P1: `status` exited 0 while restarted members were cut off
Status: fixed

Found by the operator's tester. Two of five were cut off, and `status` failed. They were restarted, still cut off, and it passed.

**Cause.** Only followers were counted as cut off, and a node that has not caught up since its start is recovering.

**Fix.** A member is counted if it hears no leader, whatever its role, or if the leader has not heard it for a second. So is one that
the roster does not list, since it cannot be asked.

**Test.** `status_fails_for_a_member_that_was_started_while_cut_off` in `operator/strength.rs` failed on 0.3.0, and
`status_fails_for_a_member_that_it_cannot_ask` without its fix. The script and its control exit 0.

**Cost.** `status` also fails while an emptied member copies its data, since the cluster is as much weaker then.
