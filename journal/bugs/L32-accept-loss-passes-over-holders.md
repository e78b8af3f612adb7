# `accept-loss` passes over a replica, and an archive that is away
Status: fixed

**Found by** the design reviewer and the tester of leads, both models. `--through` gave up 950 blocks that a running replica served. `--period` was accepted while the sound archive was only away, and 41 blocks were later lost with no alarm.

**Cause.** The command asked only members, and the order only the archives that most members reached.

**Fix.** Both forms call [`Census::check`](../holders.md) first. A report says where its log begins, and how many of its archives it reaches. The order's own rule is unchanged, since nodes of 0.5.0 must apply it alike.

**Tests.** `rejoin::holders`, and `history_is_not_given_up_while_a_node_or_an_archive_may_have_it`.

**Cost.** Nodes that are down must be named in `--lost`. Once any archive or volume has been replaced, `--period` needs `--unused-are-lost`. The `accept-loss` of 0.5.0 makes none of these checks.
