# A limit on tasks that passed still ended a node
Status: fixed

**Found by** reading, in a search for more of X8's kind. Other processes can use up a limit that they share with the node.

**Cause.** Merges, scans and copies start threads as they go, and a start that failed was a panic. A new leader that could not start its threads ended with an error.

**Fix.** That work now waits for its thread, in `start_thread`. After a minute the node still ends, since the threads may be its own. A new leader hands over instead, as waiting would hold up every payment.

**What that missed.** The tester of these fixes ended three nodes with a used nonce, since the runtime's `spawn_blocking` panics if it has no thread and can start none. It now starts one at once, and keeps them.
A node that cannot start its standing threads still ends at its start, with the system's error, as it would for a port that is taken. The tester's script counts that as a fault, and exits 1 with 6 or 10 threads to spare.

**Tests.** The four in `crates/cli/tests/threads.rs`, which refuse one thread of a real node any others. Each failed without the fix.

**Cost.** None on a payment's path.
