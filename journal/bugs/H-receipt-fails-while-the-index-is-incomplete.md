# H: a node with an incomplete index failed to give its own receipt

Status: fixed

**Found by** CI, once, under load: `with_no_archive_the_loss_of_every_nodes_old_blocks_can_be_accepted` got "the index of blocks 1 to 268 is being made again" for a payment that the same node had just confirmed. The next call found it.

**Cause.** A follower answers a payment at the commit, before it applies the block. A look-up by hash searches first, and waits for newer blocks only if it finds none. Where some history cannot be searched, the first search fails instead, and that error was the answer. So it also hit any node that was fetching its hashes.

**Fix.** After a failed search the node waits as it does for `latest`, and searches the new blocks. If they lack the hash, the error stands.

**Test.** `a_node_that_cannot_search_history_still_waits_for_the_block_of_its_own_receipt` in `crates/rpc/tests/api/freshness.rs`.

**Cost.** Such an error comes a round trip to the leader later.
