# A copy of the cluster's state is taken on one node's word
Status: open

**Found by** a tester, as a lead. It was confirmed by a test of checkpoints, and not on real nodes.

**Cause.** No root covers the cluster's state: clients, rules and archives. A rejoin takes it from its donor's manifest, and a checkpoint from its maker's. Checksums cover it on disk and on the way, so it takes a bit that flips in that node's memory, or a bug.

**Not built.** The second node has only its own present state, and not that of the checkpoint's entry. It would have to apply the orders since the last checkpoint to that one's state. Comparing only what operators have ordered was rejected by reasoning: some of that moves with time and with nodes' reports, and a false difference would stop all checkpoints.

**Test.** `one_whose_maker_had_a_wrong_state_of_the_cluster_is_not_confirmed` is expected to fail.
