# A running node whose state is damaged holds up a cold start
Status: open

**Found by** the core tester, a model, as a lead. The others say that it does not answer.

**Cause.** A node with the alarm `state-damaged` stops its consensus, so that it can neither apply nor lead. It then gives no vote either, though its log is sound.

**The way on** is its own alarm's: stop it, move its `data/` aside, and start it. Within the tolerated faults that loses nothing.

**No fix was tried.** It could vote as a node does that copies its store. But that voter ends when the data opens, and the alarm comes only after that, or at any later time.

**Test.** `a_cold_start_does_not_wait_for_a_running_node_whose_state_is_damaged` is expected to fail. It also follows that advice.
