# A member that one node had not heard counted as away, and a tolerated cold start waited
Status: partly fixed

**Found** before any release, by the fault run and by the independent tester of [L18's fix](L18-old-folders-and-one-empty-disk.md). Five nodes lost power, and then waited for `resume --lost`:

| Before the power cut | Disks lost |
|---|---|
| One node was cut off for 4.2 s, and then two others were muted for 2 s. They ended 3 and 8 entries behind it | Two |
| Two members were down for 7 s, and had just reported `follower` again. 0.2 s later it started | Two |
| One node was cut off from two others for 7 s. All followed the leader | One |

**Cause.** A member was away if any node had not heard it for 5 s, unless its own record was *ahead* of that node's. A member that keeps up is level or a little behind.

**Fix.** Beside each silent member, a node notes what it had itself applied 2.5 s earlier. A member whose record is past that was applying entries within 2.5 s of the note, so it was not long away.

| Rejected by reasoning | Why |
|---|---|
| Count a member only if every witness missed it | Snapshots are taken at different times, and an earlier one would acquit it |
| Compare with the entry at which the silence began | A member that ran unheard for a minute, and was then down for a day, would not count |
| Go by the member's log, which is synced | A node that is copying moves its log, and witnesses nothing |
| A longer silence | It widens the loss, and two faults in a row pass any limit |

**What is left.** A member that was paused or cut off for over 5 s reports `follower` before it has caught up. If the power fails in that moment, it really has been away, and the disks are those of L18. The start waits, and loses nothing.
Reporting `recovering` until it has caught up would show that, but would also end the reads of named blocks that a cut-off node gives.

**The fault run drew this** three times with seed 1, on a busy machine: a node was cut off for 4.2 s and then muted for 2 s, and never followed a leader in between. A blackout then lost two other disks of five.
That is three faults by the new rule, where the injector counted two, since it took any answer but `recovering` for a return. Before a blackout it now also counts a member that has had no new block through faults of over 4 s.
Seeds, limits, the judge and the other kinds of fault are unchanged, and a blackout may still come while a member lags after a shorter fault. **This is narrower than in 0.4.0,** which started by itself in that case. The wait is deliberate, and `snapshots.rs` tests that it loses nothing.

**Tests.** `members_that_have_only_just_returned_do_not_count_as_away` in `crates/cli/tests/recovery/snapshots.rs`, which fails without the fix, and `a_silent_member_is_noted_with_an_entry_from_within_its_silence`.
