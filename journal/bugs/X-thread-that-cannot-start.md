# A limit on tasks that passed still ended a node
Status: fixed

**Found by** reading, in a search for more of X8's kind. Other processes can use up a limit that they share with the node.

**Cause.** Merges, scans and copies start threads as they go, and a start that failed was a panic. A new leader that could not start its threads ended with an error.

**Fix.** That work now waits for its thread, in `start_thread`. After a minute the node still ends, since the threads may be its own. A new leader hands over instead, as waiting would hold up every payment.

**What that missed.** The tester of these fixes ended three nodes with a used nonce, since the runtime's `spawn_blocking` panics if it has no thread and can start none. It now starts one at once, and keeps them.
With 6 or 10 threads to spare, a start still ended, with the system's bare error. And if the thread that writes `remembered` or `settled` was refused, the node served on without those notes.
Any such start now says why, and begins again in the same process a second later. Waiting at each of its thirty starts of a thread was weighed: a node that waits after replication has begun could be elected, and serve nobody.
`init`, `restore`, `verify` and `replay` name the cause.

The next tester tried every limit from 1 to 115, and eleven still aborted a start. A runtime that failed to build was dropped within async code, so it is now built on a plain thread. And a library's panic that names the shortage now begins the start again too.
A node that had only just enough threads passed `/health` and failed most reads, since its pools started theirs on demand. Each now begins with one, and makes do with those that it has.

**Tests.** The eight in `crates/cli/tests/threads.rs`, which refuse a real node threads. Each failed without the fix.

**Cost.** None on a payment's path.

**A wrong test.** `no_limit_on_threads_ends_a_start` at first hung in a third of its runs on two cores. It knew a finished start only by its serving or having no leader, and a node with threads for only some of its links does neither. Adding a third sign still left one run in six. It now takes 15 s of silence for a wait, and requires that the limits reached the audit's threads, which come late, and that the same process serves once the limit is lifted.
