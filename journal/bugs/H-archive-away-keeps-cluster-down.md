# H: one archive that was away at a start kept the whole cluster down
Status: partly fixed

Found by the core tester. Five nodes were stopped, one's archive was renamed, and none served until it was back. Nothing was lost.

**Cause.** A node archived all that it had applied. But a start reads the log from 256 blocks before the store's last flush, which a small `archive_after` had moved. And a node that waited there
did not answer the muster.

**Fix.** Such a segment is archived on time, and its old file is held as well, until the store has saved 256 later blocks. The store is flushed when only that keeps a file. A read that the archive fails is made from the held file. A start that must wait all the same, as [some still do](../../docs/repair.md#limits), answers
the muster as a copying node does.

**Tests.** `a_cluster_starts_and_pays_while_every_archive_is_away` and `a_start_that_needs_a_hung_archive_waits_for_it_and_holds_up_no_other_node`, in `rejoin/archive.rs`, both failed before.
The second also shows that a start outlasts a hung archive. The tester's script and its control exit 0.

**A node that had just copied its log, or been upgraded,** held no such files, so its start waited. A copy now holds the segments within 256 blocks of the store that it will open. A running node copies back from the archive any others that its start would read,
or flushes if that makes them needless. `a_node_that_has_just_copied_its_log_starts_while_its_archive_is_away` and `a_node_takes_back_what_its_start_needs_and_an_earlier_version_archived` both failed before.
The test of a start that needs a hung archive now removes `held/` to come by that need.

**A start read the last correction of the state root,** however old, to check its posting. It now believes the posting. A block hash with the same 61 bits would only put sound old values in doubt.
`a_start_recalls_a_correction_without_reading_it`, in `ledger/tests/archive.rs`, failed before.

**What remains.** The first start after an upgrade has no other copy than the archive's, and a node that is stopped far behind its own log may have archived what it has yet to apply. A store that 0.2.0 or earlier began has no such postings, so its start reads one block of each term. To doubt those unread would refuse sound old state until the next start.
These wait for the archive, and hold up no other node. `the_first_start_after_an_upgrade_does_without_the_archive` and `a_store_that_an_early_release_began_opens_without_the_archive` are expected to fail. Borrowing those blocks from peers would help only while their archives are there.

**A first fix** did not archive those segments at all. That delayed what `archive_after` promises, and `lost-archive-and-bad-footer-end-start`, which writes 230 blocks, saw nothing move.
Loading fewer blocks at a start is no way out: a leader needs their hashes for `BLOCKHASH`.

**Cost.** Up to 256 blocks more on the node's own volume. A copy holds up to 512. With a small `archive_after`, up to one flush for each segment.
