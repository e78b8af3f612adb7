# H18: an unmounted archive, a failed read, and a state that outgrows its buckets
Status: partly fixed

**Found by** the project's own documents, which admitted them. No tester had shown them.

## An unmounted archive was refilled on the wrong disk: fixed

With `upkeep.archive` naming a mount point, a volume that was away looked like a new, empty one, and the node copied its whole archive onto the disk beneath.
The node now notes in `data/archive-mount` that the folder is a mount point, and refuses it, with an alarm, while it is not. The note is lost with `data/`.
`the_mount_point_of_a_volume_that_is_away_is_not_taken_for_a_new_volume` failed before the fix. It costs two `stat` calls a second, and one small file.

## A read that the device fails is not repaired: open

Shown on real nodes with failing reads of one old log file: 20 of 20 receipted blocks stay unreadable on that node, though its peers have them.
Nothing is lost or answered wrongly, and since H1 such a node raises an alarm and does not lead.
`a_file_with_a_bad_sector_is_replaced_from_peers` in `cli/tests/unreadable.rs` shows it for a store's files, and is expected to fail.

No fix was written. Treating the error as damage is wrong twice. A repair in place writes part of a page, which must first read the bad sector. And the store unlinks a damaged part, so a passing fault
of storage that all nodes share would take every copy out of use. A fix should build a new file beside the old one, from what is readable and from peers, and rename it only once it is whole.

## Witnesses stop once the state outgrows its buckets: open

The buckets are fixed at a start, for 12 to 24 times the state of that time, or 1.6 GB. Past that the leader reads for itself until it restarts, which is slower and never wrong.

No fix was written. Larger sums need memory that the cache has been given by then, and it cannot shrink. Nor can a node restart itself for it: all outgrow their buckets at about the same block, and would
stop the cluster together. `forewarn restart` mends it, one node at a time.
`a_state_that_outgrows_its_buckets_gets_witnesses_without_a_restart` in `state/tests/witnesses.rs` is expected to fail. It starts with four buckets, where a node has at least 2^18.
