# W25: ethers' listeners fell silent when their filters' node was removed
Status: fixed

**Found by** the clients tester of 0.5.0, and [left as too much work](P-filters-of-a-removed-node.md). ethers ignores `filter not found`, and polls on.

**Cause.** A cursor lived only on the node that its id names, and nobody heeds a removed node.

**The first fix** had a draining node send its cursors to an *heir*. It did nothing for a node that dies, and had [two gaps](W25-inherited-filters-are-not-found.md). It is deleted.

**Fix.** [The members share each filter](../shared-filters.md), so it outlasts any minority.

**Tests.** `a_filter_outlasts_the_death_of_its_node` was an expected failure. It is now in `rpc/tests/api/holders.rs`, with the other cases. `filters_give_each_change_once_though_a_minority_with_their_node_is_killed` runs real nodes, and fails on the earlier program.

**Cost.** Each poll asks every member once, or three times if it has changes. Each member holds every filter.

**What is left.** A filter that a replica made lives only there. All filters end when most members crash at once.
