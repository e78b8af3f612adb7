# A limit on tasks that passed still ended a node
Status: fixed

**Found by** reading, in a search for more of X8's kind. Other processes can use up a limit that they share with the node.

**Cause.** Merges, scans and copies start threads as they go, and a start that failed was a panic. A new leader that could not start its threads ended with an error.

**Fix.** That work now waits for its thread, in `start_thread`. After a minute the node still ends, since the threads may be its own. A new leader hands over instead, as waiting would hold up every payment.

**What that missed.** The tester of these fixes ended three nodes with a used nonce, since the runtime's `spawn_blocking` panics if it has no thread and can start none. It now starts one at once, and keeps them.
With 6 or 10 threads to spare, a start still ended, with the system's bare error. And if the thread that writes `remembered` or `settled` was refused, the node served on without those notes.
Any such start now says why, and begins again in the same process a second later. Waiting at each of its thirty starts of a thread was weighed: a node that waits after replication has begun could be elected, and serve nobody.
`init`, `restore`, `verify` and `replay` name the cause. If a runtime of the API gets no thread at all, the library panics, and names it too. The tester's script exits 0 with 0, 3, 6, 10, 25 and 40 to spare.

**Tests.** The six in `crates/cli/tests/threads.rs`, which refuse a real node threads. Each failed without the fix.

**Cost.** None on a payment's path.
