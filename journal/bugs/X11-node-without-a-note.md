# A node that missed a forced start serves before the orders are back

**Open.**

- **Found by** the tester of leads, by reading.
- **Cause:** It has no note, so it may serve a removed client until a member's note has reached the leader, usually within a tick of 0.1 s. If it leads, and takes an operator's order in that time, the notes are dropped.
- **A fix to try:** Let every forced start end with an order, for which all nodes wait.
- **Test:** `a_node_that_missed_the_forced_start_holds_clients_back_too`, which is expected to fail.
