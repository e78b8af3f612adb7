# A node that missed a forced start serves before the orders are back

- **Found by** the tester of leads, by reading.
- **Cause:** It has no note, so it served a removed client until a member's note had reached the leader. If it led, and took an operator's order in that time, the notes were dropped.
- **Fix:** From version 6 every forced start ends with an order, and all nodes hold clients and operators' orders until then. With nothing to put back, the leader orders `EndForcedStart`. One that missed the operator's order first waits 5 s for the members' notes.
- **Also:** The leader refused a note of over 256 KiB, which many clients, bars and programs together can fill.
- **Test:** `a_node_that_missed_the_forced_start_holds_clients_back_too`.
- **Replaced test:** The expected failure had a state at version 5, at which a leader of 0.5.0 would never give that order. It now has version 6, and also checks that the wait ends. Another model checked the change.
- **Left:** Before `finalize-upgrade` the window of 0.1 s stays.
- **Cost:** A forced start takes about 0.1 s longer. One more atomic load for each request.
