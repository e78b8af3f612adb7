# X4: valid calls took nodes past their memory bound

Status: fixed

**Found by** the execution tester and the stress tester.

**How it showed.** 5,120 small calls that waited for earlier nonces took the leader to 2.5 GB. Calls of 7,300 reads took a follower to 1.8 GB, and the leader to 1.9 GB.

**Cause.** A program's run was counted by its reads, though its settled words and digests can take 800 KB. Drafts were limited by count for each thread, at 2 MB each. Jobs that were warmed again were not limited at all, and a held job kept its pack until a review.

**Fix.**

- A run is counted whole, and a job is counted again when an attempt sends it to a lane.
- A draft that outgrows the ordinary tier, by its keys, its output or its run's memory, ends there at once, and keeps nothing.
- The leader's large preparers have at most 128 new jobs and 64 that are warmed again. A node's large hinters have 192 between them.
- A job that is held while its tier's room for packs is nearly full loses its pack then. Each tier has its own room, so large packs do not stop payments.

**Tests.** In `pipeline/tests/pipeline/costly.rs`, which counts the heap: `runs_that_wait_for_a_nonce_keep_a_bounded_amount_of_memory` (507 MiB before the fix) and `wide_calls_are_warmed_a_few_at_a_time` (968 MiB).
Both scripts and their controls exit 0. With wide calls the leader peaked at 699 MiB, and the follower at 452; with a new function for each call, at 845 and 509.

**Cost.** It is on every payment's path, though only as arithmetic, and was [timed with the other fixes](../cost-of-0.4.0.md). Fewer large calls are warmed at once.
The bounds are by count, at about 3 MB a job: filling every one of the leader's rooms at the same moment was not tried.
