# A store's file confirmed its own wrong balance

The state tester put a wrong bit behind a right checksum, in a balance that no block had written. The node gave it ten times in ten, and overruled its sums and its peer.

The genesis decided such disputes, but `data/genesis/` and `data/store/` begin as links to the same files.

The tester proposed to distrust a genesis part that has the id of one of the store's. That is not enough, since a merge copies the wrong value into a part with a new id.
So the genesis may now contradict a store, and never confirms one. Its value needs a peer with two records, or the stores of a majority. Otherwise the client gets an error, and the node scans its store.
A peer whose own sums dispute such a value gives a bare answer. If it polled in turn, nodes whose sums are all wrong would wait for each other.

**Test:** `the_genesis_that_a_store_was_made_from_does_not_confirm_it`. `a_node_without_sums_asks_its_log_…` required the genesis to confirm, and was replaced. A model that wrote none of this found the new one as strict.

**Cost:** with no usable sums anywhere, a first read of an unwritten key asks every peer, as on a trimmed cluster. A node without sums that is cut off gives an error for it, until it has scanned its store. Nodes with sums pay nothing.

This fix caused two more bugs: [a far replica failed batches](H-replica-without-sums-fails-a-batch.md), and [a minority read no unwritten key](H-minority-without-sums-reads-no-imported-balance.md).
