# H18: an unmounted archive, a failed read, and a state that outgrows its buckets
Status: fixed

**Found by** the project's own documents, which admitted them. No tester had shown them.

## An unmounted archive was refilled on the wrong disk: fixed

With `upkeep.archive` naming a mount point, a volume that was away looked like a new, empty one, and the node copied its whole archive onto the disk beneath.
The node now notes in `archive-mount` that the folder is a mount point, and refuses it, with an alarm, while it is not. The note lay in `data/` at first, and an emptied node lost it just when it had most to archive.
`the_mount_point_of_a_volume_that_is_away_is_not_taken_for_a_new_volume` failed before the fix. It costs two `stat` calls a second, and one small file.

## A read that the device failed was not repaired: fixed

With failing reads of one old log file, 20 of 20 receipted blocks stayed unreadable on that node, though its peers had them. It took no payments until the file was replaced by hand.
The disk also remembered only the last read that failed, so a passing failure could hide a lasting one.

[Bad sectors](../bad-sectors.md) has the design. `a_file_with_a_bad_sector_is_replaced_from_peers` in `cli/tests/unreadable.rs`, the tests in `cli/tests/rejoin/bad_sectors.rs` and
`an_archived_segment_with_a_bad_sector_is_replaced_in_the_archive` all failed before the fix. `a_read_that_goes_on_failing_is_not_forgotten_for_later_ones` covers the disk's list.

The tester of this fix found three waits that it left. A start that could not read waited for every other node, so a removed node or a second bad sector kept a cold cluster down.
And a cut of uncommitted entries waited for a footer that no peer could replace. `a_node_that_cannot_read_does_not_hold_up_a_cold_start_after_a_replacement` and
`entries_that_never_committed_are_cut_though_their_footer_cannot_be_read` failed before those were fixed. The second bad sector has [its own entry](L-passing-fault-blanks-the-only-copies.md).

A cut into an older sealed segment still waited if both its footer and a record that stays were unreadable or damaged. The repair waited for entries that no peer has, and the cut for the repair.
The cut needs only the lengths of the records that stay, so a repair that can get no further now hands it those. `entries_that_never_committed_are_cut_from_an_older_segment_that_cannot_be_read` and
`entries_that_never_committed_are_cut_though_they_and_their_footer_are_destroyed` failed before.

It costs each append one atomic load, and each node a thread that wakes five times a second.

## Witnesses stopped once the state outgrew its buckets: fixed

The buckets were fixed at a start, for 12 to 24 times the state of that time, or 1.6 GB. Past that the leader read for itself until it restarted, which was slower and never wrong.
A node could not restart itself for it, since all outgrow their buckets at about the same block.

The sums' thread now puts larger ones in place between two blocks, and scans for them as a start does. Its snapshot may be a few blocks later, which are then taken out again, from the log.
The memory comes from the cache, which gives up whole ways.

`a_state_that_outgrows_its_buckets_gets_witnesses_without_a_restart` failed before the fix. It and `larger_sums_that_are_built_beside_writes_are_exact_and_the_cache_makes_room` are in
`state/tests/witnesses/growth.rs`, and start with a few buckets, where a node has at least 2^18.

It costs a read lock for each block and for each batch of witnesses, and one load for each new entry of the cache.
