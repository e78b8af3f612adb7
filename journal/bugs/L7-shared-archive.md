# L7: two clusters with one archive folder overwrote each other's log
Status: fixed

**Found by** the storage tester, a model. The operator's tester found the dead copies.

**How it showed.** A second cluster named the same `upkeep.archive`. On all five nodes of the first, 51 of 200 receipted blocks changed, with no alarm.
Separately, each rejoin left a dead copy of the log in the archive, which could fill it so that the node never came back.

**Cause.** An archived file was named for its node's id and its position. A copied log is cut at other positions, and nothing removed the earlier files.

**Fix.** A file's name in the archive begins with a tag, from the cluster's authority, which a restore also changes. An owner file was the other choice, but it would
refuse the second cluster, whose own disk would then fill. A node writes only files with its tag: an earlier release's file is read where it is, and copied before it is mended.
Archives that are already mixed are found by L8's check, at a read or by the scrub, and never served.

Before a segment moves, the node removes its tag's files that begin earlier, are no segment of its log, and whose footer ends with an entry that it has as committed.
Files without a tag are never removed, since a cluster that was restored from this one has the very same entries.

The archive's folder was also never synced in its parent, so a power cut could lose it after the node's own file had gone. It is now. `a_segment_is_durable_in_the_archive_with_its_folder_before_a_link_replaces_it`, in `operator/durable.rs`, checks the order of the calls, and fails without that sync.

**Tests.** `logs_that_share_an_archive_keep_their_own_files`, `files_of_an_earlier_copy_go_once_the_log_has_their_entries_again`, and on real nodes `files_without_a_tag_are_served_found_again_and_never_written`.
The first two fail with the tag and the removal taken out. `shared-archive-mixes-chains` and its control exit 0.

**Cost.** New names in the archive; earlier ones still work. Each move lists the node's folder there.
