# L: an archive that was away for seconds was forgotten, and then overwritten
Status: partly fixed

**Found by** the operator's tester, in two forms. A shared archive was away while `upkeep.archive` was unset, and came back whole. Once it was set again, every node renamed empty files over the only copies: 504 of 1,600 payments were on no disk. 0.3.0 lost one segment so.
Or the old volume was away for 10 s during a move. Its blocks then stayed unreadable, and no alarm named the old folder any more.

**Cause.** A link that led nowhere was replaced by an empty stand-in before any peer had given a byte, and the link was the only record of the file's place. The archiver then moved such a stand-in unchecked, and judged the file in its way by the log's shape alone.

**Fix.** A link leaves its folder only for a whole file: one that is found in the new folder and checked in full, or one written anew from peers. Until then the alarm names the old folder. Stand-ins are made only within the archive's own folder.
A segment that would replace a file in the archive is checked first, and mended from that file. And only one thread at a time writes a segment anew, since a move and a repair shared one draft.

Two of the tester's leads were true as well. A file from an earlier copy of the log was removed by the log's shape alone, and now only once the log has read those entries (`a_file_of_an_earlier_copy_stays_while_the_log_cannot_read_its_entries`).
A damaged file on an old volume that was read-only could not be mended in place, and so never moved. It is now written anew in the new folder (`a_damaged_file_on_an_old_volume_that_is_read_only_does_not_hold_up_a_move`). Both tests fail without their fixes.

**The tester of this fix** found a regression: after `mv`, files with one flipped bit on every node were not used at all. The link's own folder is now searched too, for files without a tag.
`archive-mount` now keeps every mount point, since a move back could fill a bare one. And a rebuild keeps a file in its way that has other entries, as the archiver does. These failed before:
`files_without_a_tag_are_found_in_a_folder_that_is_the_archive_no_more`, `a_mount_point_is_remembered_after_a_move_to_another` and `a_segment_that_is_written_anew_keeps_a_file_in_its_way_that_has_other_entries`.

**A fix that was undone.** For that regression, a link took any file with its segment's footer, and mended it. The last tester then gave it copies that could not be mended: the old folder came back, and was not used or named, though it had the only sound files.
That can end in a loss, so it is worse. `a_copy_that_cannot_be_repaired_does_not_hide_an_old_archive_that_comes_back` failed with it.

**What remains.** If the old folder is gone, and one segment is damaged in every node's new one, its blocks stay unreadable, with an alarm. `files_that_are_mounted_elsewhere_repair_each_other_if_each_is_damaged` is expected to fail.
A symbolic link at the old path ends it, as `damaged_copies_mend_each_other_once_the_old_path_leads_to_them` shows.

**Weighed and not built.** A note of the old place beside each stand-in. It would need its own alarm after a restart, which the link gives for nothing.

**Tests.** `an_old_archive_that_is_away_on_every_node_is_used_again_once_it_is_back`, in `rejoin/moves.rs`, and `a_segment_that_is_damaged_is_not_moved_over_a_sound_file_of_it` and `a_segment_is_written_anew_by_one_thread_at_a_time`, in the log's tests, failed before. The tester's scripts exit 0.

**Cost.** A node that archives its log a second time reads it up to three times more. Such a repair keeps nothing of an attempt that fails. So if the old folder is gone for good, and no node has a whole file, partial ones in the new folder are not used until they are put at the old path.
