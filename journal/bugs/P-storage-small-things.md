# P: five small faults of the archive and the scrub
Status: fixed

**Found by** the leads of the operator's tester and the core tester. Each test failed without its fix, and no fix has a cost.

| What | Now | Test |
|---|---|---|
| A node that had copied its log again overwrote an archived file of the same name, though that held blocks which were given up | The file gets another name, until the log has its entries | `a_file_of_an_earlier_copy_is_not_replaced_by_one_that_lacks_its_entries` |
| Mending one file of 0.3.0 needed `archive_after` free in the archive | Only lost files need that reserve | `files_without_a_tag_are_served_found_again_and_never_written` |
| One failed read of a manifest left the scrub's alarm up for a whole pass, which may take days | It ends once the manifests are read | `the_scrubs_alarm_ends_with_its_cause_and_not_with_its_next_pass` |
| One segment that nobody could mend ended the search for other lost files | The search goes on while the log has room to remember more | `a_file_that_no_node_has_does_not_end_the_search_for_other_lost_ones` |
| A run that ended as it wrote a segment anew left up to a segment's bytes in `NAME.log.new`, for good if the fault had passed | The next run removes those, in the log's folder, the archive and a backup | `what_an_interrupted_rebuild_left_is_removed_unless_it_is_another_clusters` |

The last was found by a search for leftovers that pile up. Other drafts have fixed names, or go at the next start. A `.kept-` file stays only if it has entries that the log lacks, and is then the last copy of them.
