# Damage to `data/alarm` on every node lifts a halt
Status: open

**Found by** the last tester. A cluster was halted for a wrong block, and stopped, and one bit of that file was flipped on each node. It then took payments and served the wrong balance, with no alarm.
That is past the tolerated faults, where a cluster may stop but may not answer wrongly. One sound file keeps the halt.

**Cause.** A node removes a damaged file once a scan has found that its state matches the root, and counts on its peers for the halt. A wrong block's root can match.

**Not tried,** for lack of time. Such a node could withhold its vote until a peer with a sound file has told it whether there is a halt.

**Test.** `a_halt_outlasts_damage_to_every_nodes_record_of_it` is expected to fail. With one file left sound, its assertion holds.
