# A halt was forgotten if every alarm file was damaged and a majority was emptied
Status: fixed

**Cause.** The halt was in the *contents* of `data/alarm`, where a flipped bit erases it. [The earlier fix](L-damage-lifts-a-halt.md) made such a node "unsure" until a majority vouched, and empty nodes vouched for each other.
It had been patched three times, and had made [a bug of its own](H-no-room-beside-a-wrong-store.md).

| Option | Verdict |
|---|---|
| Let empty nodes be unsure too | No node could tell a new cluster from an emptied one, and it is a fourth patch |
| A halt in the log | It needs a commit by the leader, who is the suspect. Gossip and a local note would stay, for the time before that |
| **The finding in a file's name** | Chosen. No damage to a file changes its name, and the log already trusts its segments' names |

**Fix.** `halted-N`, `accepted-N` and `damaged-N` (`audit/src/rotation/findings.rs`). The name is synced before the description is written, so a volume with no free block still records the halt. Names merge as peers' halts do, so a crash between two needs no rule.
That deletes `certainty.rs`, two messages, `alarm.lost`, and the scan and copy in start-up. An unreadable file of 0.4.0 stops the start, and needs the operator: keeping the old machinery for that one start would have deleted nothing.

**The same mistake elsewhere.** A backup's halt was only in `notes.json`, and the message for damaged notes suggests going on without them. `restore` then took the wrong block. A backup now has the name too. An older one gets it at its next run.
`data/retired` has lists that fit in no name, and keeps its own rule.

**What remains.** If the file is deleted, or `data/` emptied, on every node, no evidence is left anywhere. A folder that cannot be listed stops the start.

**Tests.** On 0.4.0 `a_halt_outlasts_damage_to_every_record_and_the_emptying_of_a_majority` and `a_backup_keeps_its_halt_without_its_notes_until_the_halt_is_cleared` fail.
The first passed there at first: the nodes forgot the halt, and the check of a retired program found the block again 0.24 s later. The test now takes that chance away.

| Replaced | By |
|---|---|
| The script `five-damaged-alarm-files`, which damages `data/alarm` | `stores_that_a_wrong_root_discredits_are_kept_when_records_of_the_halt_are_lost`: three damaged records and then all five, no payment taken, `clear-halt`, and the old receipt kept. It needs no renaming by hand |
| Tests that waited for "may have been halted" | The same steps, which must now give the halt itself |
| `doubt_from_a_passing_fault_ends_as_the_nodes_restart_one_at_a_time` | `a_cleared_halt_stays_cleared_while_no_node_can_read_its_record` |
| `a_damaged_alarm_file_costs_the_store_only_if_that_is_wrong`, and the expected failure `a_wrong_store_makes_room_for_its_replacement` | `a_node_stays_damaged_whatever_becomes_of_the_file_that_says_so`, and `an_older_releases_damaged_alarm_file_is_left_to_the_operator` |
| `a_bad_sector_in_the_alarm_file_does_not_keep_a_node_down` | `a_bad_sector_in_the_record_of_a_cleared_halt_does_not_keep_a_node_down` |
| Five unit tests of the deleted messages | None |

`a_node_that_rejoins_in_a_halt_from_a_donor_that_lags_is_halted_too` restores a case that an earlier wait had removed.
