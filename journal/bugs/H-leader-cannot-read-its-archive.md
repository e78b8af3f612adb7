# H: a leader that cannot read its archive leaves a returning follower behind
Status: open

Found by the tester of the last fixes, in 2 of 2 runs. Two of five nodes were cut off while more than `archive_after` was written, and the leader's archive gave EIO. They were still at block 1 of 447
after 40 s, with no alarm. With a sound archive they caught up in 0.9 s. Nothing is lost.

**Cause.** The loader in `replication/src/driver.rs` drops a failed read for a follower, and relies on [the disk's alarm](H1-leader-cannot-read.md), which now passes over archived files.

**To try.** Go on taking payments, but raise the archive's alarm and hand over when such reads fail for some seconds. No fix has been tried, and there is no test yet.
