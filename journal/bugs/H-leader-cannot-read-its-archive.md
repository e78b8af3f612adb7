# H: a leader that could not read its archive left a returning follower behind
Status: fixed

Found by the tester of the last fixes, in 2 of 2 runs. Two of five nodes were cut off while more than `archive_after` was written, and the leader's archive gave EIO. They were still at block 1 of 447
after 40 s, with no alarm. With a sound archive they caught up in 0.9 s. Nothing was lost.

**Cause.** The loader dropped a failed read for a follower, and relied on [the disk's alarm](H1-leader-cannot-read.md), which passes over archived files.

**Fix.** Any read for a follower that fails goes to a thread that fetches the entries from a peer (`rejoin/src/lender.rs`). They are sent only if they have the log's terms and the chain's hashes.
If no peer gives them, the leader raises an alarm, and goes on taking payments.

Handing over was the first idea. With one volume under every archive, the lead would have gone round all nodes. Marking each as unfit would have stopped that, and left no successor for a real fault.

**Tests.** `a_follower_catches_up_with_a_leader_that_cannot_read_its_archive` and `a_leader_raises_an_alarm_while_no_archive_gives_what_a_follower_needs`, in `rejoin/archive.rs`, both failed before.

**Cost.** One idle thread. Borrowed entries cross the network twice, at `upkeep.copy_rate`.
