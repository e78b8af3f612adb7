# A copy of the cluster's state is taken on one node's word
Status: fixed for a bit that flips while the state lies in memory

**Found by** a tester, as a lead. It was confirmed by a test of checkpoints, and not on real nodes.

**Cause.** No root covers the cluster's state: clients, rules and archives. A rejoin takes it from its donor's manifest, and a checkpoint from its maker's. Checksums cover it on disk and on the way, so it takes a bit that flips in that node's memory, or a bug.

**Fix.** The state is in memory twice: decoded, and as the bytes that the store saves. Each now has a checksum. The first is compared at each order, and the second whenever it is saved or goes into a checkpoint. A mismatch ends the node, which then reads the state from its disk.
`no_order_is_applied_to_a_state_that_has_changed_in_memory` and `an_annex_that_has_changed_in_memory_is_neither_saved_nor_copied` fail without that. Each order costs one more encoding of the state.

**What is left.** A bug on one node, or a flip while an order is applied or a copy is written. And a node goes by its own flipped state until the next order.

**Not built.** The second node has only its own present state, and not that of the checkpoint's entry. It would have to apply the orders since the last checkpoint to that one's state. Comparing only what operators have ordered was rejected by reasoning: some of that moves with time and with nodes' reports, and a false difference would stop all checkpoints.

**Test.** `one_whose_maker_had_a_wrong_state_of_the_cluster_is_not_confirmed` is expected to fail.
