# A limit on tasks that passed still ended a node
Status: fixed

**Found by** reading, in a search for more of X8's kind. Other processes can use up a limit that they share with the node.

**Cause.** Merges, scans and copies start threads as they go, and a start that failed was a panic. A new leader that could not start its threads ended with an error.

**Fix.** That work now waits for its thread, in `start_thread`. After a minute the node still ends, since the threads may be its own. A new leader hands over instead, as waiting would hold up every payment.

**Tests.** The three in `crates/cli/tests/threads.rs`, which refuse one thread of a real node any others. Each failed without the fix.

**Cost.** None on a payment's path.
