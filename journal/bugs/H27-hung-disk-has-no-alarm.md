# A node whose disk hangs in its start has no alarm
Status: fixed. The cluster still waits for that node, on purpose

**Found by** reading, beside [the read-only volume](H27-read-only-volume-blocks-a-cold-start.md). The others said that the node did not answer, and it said nothing.

**Cause.** A start raised alarms only for errors, and a hung disk gives none.

**Fix.** Until its data is open, a node raises `disk-hung` while a read or a write has taken 10 s, or if it has not read its log's end in that time. The alarm names the way on: stop the node, and `resume --lost` it.

**Why it does not vote.** It could vote as an empty disk, by `remembered`, as one does whose disk gives errors. But only time shows a hang, and a sound disk can be as slow in its first sync. After a power cut that file is up to 5 s old.
So the slow but sound holder of a receipt, beside two old disks of five, would lose it within the tolerated faults. A member that is down is waited for on the same ground.

**Tests.** `a_node_whose_disk_hangs_in_a_cold_start_has_an_alarm`, and `the_advice_of_a_node_whose_store_hangs_in_a_cold_start_brings_the_cluster_back`. Both failed before.

**Cost.** Two uncontended locks and a look at the clock for each write and sync, as reads have.
