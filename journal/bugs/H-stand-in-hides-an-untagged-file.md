# H: archived files that came back were never read again
Status: fixed

**Found by** the operator's tester. After an upgrade, a shared archive was empty for five seconds and then got its files back. One segment's receipts stayed unreadable on every node, and every backup failed. The same happened to tagged files that were moved to a new folder before `upkeep.archive` named it.

**Cause.** Each node had pointed its link at an empty stand-in with a tagged name, and looked for the untagged file only while a link led nowhere. A segment that no peer could mend also kept every older one waiting.

**Fix.** When no peer can mend an archived segment, any other file of it in the archive gives the records that it lacks, under the same checks as a peer's. After each failed repair, one other damaged segment gets a turn.
Taking the longer of the two files was considered: the untagged one may be another cluster's, and would then replace a nearly sound copy.

**Test.** `files_without_a_tag_that_come_back_after_their_stand_ins_are_used` and `files_that_were_moved_before_the_setting_followed_them_are_used`, in `rejoin/`, failed before. The tester's scripts and their controls exit 0.

**Cost.** Such a segment then lies in the archive twice, or in the old folder until that is deleted.
