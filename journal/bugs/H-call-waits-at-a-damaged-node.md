# A call waits out its timeout at a node that has left

**Cause.** A damaged node stops following the log, but its gateway kept its calls, and forwarded them to the next leader. It never heard of their blocks.

**Fix.** `Gateway::close` ends them: with error 4 if a copy has left, and otherwise as not taken.

**Test.** `a_call_that_waits_at_a_node_which_leaves_as_damaged_ends_then` timed out after 30 s before the fix. Its first version used the wrong block's own call, which the next leader can receipt before the node has left.
