# A store's file confirmed its own wrong balance

The state tester put a wrong bit behind a right checksum, in a balance that no block had written. The node gave it ten times in ten, and overruled its sums and its peer.

The genesis decided such disputes, but `data/genesis/` and `data/store/` begin as links to the same files.

The tester proposed to distrust a genesis part that has the id of one of the store's. That is not enough, since a merge copies the wrong value into a part with a new id.
So the genesis may now contradict a store, and never confirms one. Its value needs a peer with two records, or the stores of a majority. Otherwise the client gets an error, and the node scans its store.
A peer whose own sums dispute such a value gives a bare answer. If it polled in turn, nodes whose sums are all wrong would wait for each other.

**Test:** `the_genesis_that_a_store_was_made_from_does_not_confirm_it`. `a_node_without_sums_asks_its_log_…` required the genesis to confirm, and was replaced. A model that wrote none of this found the new one as strict.

**Cost:** with no usable sums anywhere, a first read of an unwritten key asks every peer, as on a trimmed cluster. A node without sums that is cut off gives an error for it. Nodes with sums pay nothing.

**Open, and caused by this fix.** Its tester found that, with no sums, a replica 30 ms from its members fails 166 of 200 batched balances, since its source polls for one key at a time. A minority also passes `/health?reads` while it fails such reads.
The fix stays, since an error is better than a wrong balance. Starting each poll with its read should end the first. Neither has a test yet.
