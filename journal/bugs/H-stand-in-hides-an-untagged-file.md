# H: archived files of 0.3.0 that came back were never read again
Status: fixed

**Found by** the operator's tester. After an upgrade, a shared archive was empty for five seconds and then got its files back. One segment's receipts stayed unreadable on every node, and every backup failed. No release has it.

**Cause.** Each node had pointed its link at an empty stand-in with a tagged name, and looked for the untagged file only while a link led nowhere. A segment that no peer could mend also kept every older one waiting.

**Fix.** When no peer can mend an archived segment, the untagged file gives the records that it lacks, under the same checks as a peer's. After each failed repair, one other damaged segment gets a turn.
Taking the longer of the two files was considered: the untagged one may be another cluster's, and would then replace a nearly sound copy.

**Test.** `files_without_a_tag_that_come_back_after_their_stand_ins_are_used`, in `rejoin/archive.rs`, failed before. The tester's script and its control exit 0.

**Cost.** Such a segment then lies in the archive twice.
