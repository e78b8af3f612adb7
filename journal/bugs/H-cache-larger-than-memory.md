# `restart` took a node into a cache that its machine could not hold
Status: fixed

**Found by** the operator tester. With `cache = "1PB"` the trial passed, and the node aborted. With `"16TiB"` it began to fill the machine's memory.

**Cause.** `cache` had no upper bound.

**Fix.** A node's start and its trial both refuse a cache that is larger than the machine's memory. The 1 GiB beside the cache is not counted, since a small state never needs it,
and such nodes run today. A container's own limit is not read.

**Test.** `settings_that_would_take_a_node_out_are_refused`, in `crates/cli/tests/operator/restarts.rs`, failed without the fix.

**Cost.** None.
