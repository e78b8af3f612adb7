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

**A member reported `follower` too soon.** After a pause or a cut of over 5 s it really has been away, and the disks are those of L18. The fault run drew this three times with seed 1, and its injector was first taught to count
such a member as a fault. That narrowed the promise. Now the node reports `recovering`, and the injector is 0.4.0's again.

Each answer to a clock question says whether the answerer's record names the asker as silent. One that does not is a lease of 4 s, counted from the question, so a node knows of its absence as it wakes.
While a lease has lapsed, a node that has lost the majority or is 1.5 s behind is away. It is back once every lease holds, or it has synced an entry later than any that the members had on its return.

| Rejected by reasoning | Why |
|---|---|
| Stop serving meanwhile | A cut-off node's reads of named blocks are right, and a balancer would close its WebSockets 6 s sooner |
| Away whenever a lease has lapsed | One dead member would make all the others `recovering` |
| Away whenever there has been no leader for 4 s | Members that hear each other through a long election are not away |
| Back only with a new entry | A halted cluster has none |

The first version left `/health` at 200 for such a node. The recorder caught that nine times in one run, since a node that reports `recovering` must fail it.

**What is left.** A member that a majority hears, and one node does not, still reports `follower` while nothing commits. After 2.5 s of that, this node's record counts it as away.
The member cannot tell that cut from the other node's death. The cut is itself a fault, so this matters only between its end and the link's return.

**Tests.** `members_that_have_only_just_returned_do_not_count_as_away` in `crates/cli/tests/recovery/snapshots.rs`, which fails without the fix, and `a_silent_member_is_noted_with_an_entry_from_within_its_silence`.
`members_that_report_follower_after_a_long_pause_do_not_count_as_away` fails without the leases.
`a_member_that_one_record_counts_as_away_after_a_cut_does_not_report_follower` shows what is left, and is expected to fail.
