# W8: a filter whose node was removed or stuck gave `[]` for ever
Status: fixed

**Found by** the clients tester and the recorder tester. A later recorder tester found that a keeper which was recovering made healthy nodes answer "try another" for as long.

**Cause.** The node that kept a filter also searched for it, up to its own head, and its answer was passed on as the healthy node's.

**Fix.** [The node that is polled does the search](../filter-cursors.md), and must be current or fail. The keeper holds only the cursor, so it need not follow the chain or be serving.

**Tests**, seen to fail first: `polls::a_filter_goes_on_through_other_nodes_when_its_own_is_stuck` and `polls::a_node_that_is_recovering_says_…` in `crates/rpc/tests/api`. The scripts exit 0.

**Cost.** A poll through another node takes two round trips to the keeper, not one. With no leader a poll fails.
