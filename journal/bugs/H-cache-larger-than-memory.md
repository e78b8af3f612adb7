# `restart` took a node into a cache that its machine could not hold
Status: fixed

**Found by** the operator tester. With `cache = "1PB"` the trial passed, and the node aborted. With `"16TiB"` it began to fill the machine's memory.

**Cause.** `cache` had no upper bound.

**Fix.** A node's start and its trial both refuse a cache that is larger than the machine's memory. The 1 GiB beside the cache is not counted, since a small state never needs it,
and such nodes run today. A container's own limit is not read.

**Test.** `settings_that_would_take_a_node_out_are_refused`, in `crates/cli/tests/operator/restarts.rs`, failed without the fix.

**Cost.** None.

**S5: the same check passed a cache of all the memory, and ignored containers.** The tester of outside assumptions found both. The limit is now the cgroup's, where there is one, and the trial counts the memory beside the cache.
A start still counts only the cache: refusing there takes down a node that may have run for years, and refusing a restart costs nothing. The same test has the new case.
The script that showed it, `memory-check-passes-too-large-a-cache`, speaks the trial of 0.4.0 and no longer runs. That case replaces it: a real `restart` must refuse a cache of 1 MiB under all the memory. No test makes a cgroup.
