# H7: damaged footers, a lost archive, and files that go missing
Status: fixed

**Found by** the storage tester, a model.

| How it showed | Cause | Fix | Test, which fails without it |
|---|---|---|---|
| Each node had a bad footer and another bad record in one segment. None could read it, for good | A sealed segment was served only through its footer, which a repair writes last | Without a footer, a walk gives the records up to the first bad one. The node with the earliest damage can always be helped, and then helps the next | `logs_that_have_each_lost_a_footer_and_other_records_repair_each_other` |
| With a lost archive and a bad newest footer, every start ended with "File exists" | The start made an empty stand-in where a link that led nowhere stood | It replaces the link, and the remains pass over such links | `a_bad_footer_after_a_lost_archive_does_not_end_the_start` |
| A leader went on writing to a removed log file. A removed store or genesis never came back | Only sealed segments were made again, and a missing manifest was not damage | Each second the node checks that its last segment, manifests and parts are in place, and otherwise restarts in place | `a_leader_copies_its_last_segment_its_store_and_its_genesis_again` |

`damaged-footers-never-mend`, `lost-archive-and-bad-footer-end-start` and `missing-files-never-come-back` (all three modes) exit 0, and so do their controls.

**Cost.** One `stat` of each part every second. For up to a second a node may still write to a removed file, and is then one of the tolerated bad disks. In the second case no footer is
left to give the log's terms, so the whole log is copied onto the node's own volume before it is archived again.
