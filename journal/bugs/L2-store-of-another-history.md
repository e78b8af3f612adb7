# L2: a store of a given-up history was opened over the new history's log
Status: fixed

**Found by** the recovery tester, a model.

**How it showed.** A node whose store held blocks that a forced start gave up returned without its log, and copied the cluster's. It served the lost
balances, and as leader let an empty account pay 90 ether. With unequal numbers of blank entries it panicked.

**Cause.** The manifest holds an index and a block's number, and any log that reached them was taken for the store's.

**Fix.** The report proposed a hash in the manifest, and a scan for older stores. Neither is needed: every store since 0.1.0 posts the hash of each block that it applies.
`Ledger::open` looks up the log's block at the store's position, and checks that the log has that block, and no later one, by that index (`ledger/src/tie.rs`).
Otherwise the node stops, as one does that returns whole with such blocks, and says what to do. It deletes nothing, since the store may be the last trace of
those blocks. Once the ledger is open, consensus never replaces an entry that the store has applied.

**Test.** `a_store_opens_only_over_the_log_that_it_was_made_from` failed before the fix. `store-of-a-lost-history-is-served` exits 0, also `given-up` and its control.

**Cost.** One look-up and three reads of the log at a start. No format changed.
