# A test refused a node threads before it had its link to the leader
Status: fixed

**Found by** the recovery fixer, once, on a loaded machine. `a_node_that_can_start_no_more_threads_still_serves_every_kind_of_read` got "cannot catch up with a leader" for its `eth_getLogs`.

**Cause.** The test was wrong. It set the limit as soon as the node served, which takes only the link for consensus. The leader's connection for transactions may come later, and needs a thread.
Without it the node cannot learn the leader's head, so it rightly refuses a search that ends there, and fails `/health`.

**Fix.** The test sets the limit once `/health` passes. That starts no thread of the pools for reads, and the three reads are the same.

**Check.** In a build that delayed such connections by up to 1.5 s, the old test failed in one run of 6, and the new one in none of 20.
