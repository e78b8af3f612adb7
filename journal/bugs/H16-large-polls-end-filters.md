# H16: large filter answers were dropped between healthy nodes
Status: fixed

**Found by** the clients tester and the recorder tester: a few polls of 15,000 logs at once hung for 10 s, and their filters were gone.

**Cause.** The pages went over a link that queues 8 MiB, and a failed send was ignored after the cursor had moved.

**Fix.** [Only the cursor passes between nodes](../filter-cursors.md), and each order is repeated until it is answered.

**Test**, seen to fail first: `polls::changes_do_not_pass_between_nodes_…` in `crates/rpc/tests/api`. Both scripts exit 0.

**Cost.** A filter whose keeper is down is `filter not found` after 5 s, not at once.
