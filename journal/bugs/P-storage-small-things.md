# P: three small faults of the archive and the scrub
Status: fixed

**Found by** the leads of the operator's tester and the core tester. Each test failed without its fix, and no fix has a cost.

| What | Now | Test |
|---|---|---|
| A node that had copied its log again overwrote an archived file of the same name, though that held blocks which were given up | The file gets another name, until the log has its entries | `a_file_of_an_earlier_copy_is_not_replaced_by_one_that_lacks_its_entries` |
| Mending one file of 0.3.0 needed `archive_after` free in the archive | Only lost files need that reserve | `files_without_a_tag_are_served_found_again_and_never_written` |
| One failed read of a manifest left the scrub's alarm up for a whole pass, which may take days | It ends once the manifests are read | `the_scrubs_alarm_ends_with_its_cause_and_not_with_its_next_pass` |
