# A late turn of the audit opened a second store, outside the cache

Status: fixed

**Found by** reading. To look up a key that no block had written, a node opened the genesis as a store with a budget of 340 MiB, and kept it. Any failover led to that.

**Measured.** Most of that budget was never touched: a genesis of 1 GB took 10.4 MiB, of which 1 MiB was its index. But the index is a thousandth of the state, so the customer's 84 GB
would take about 90 MiB. The heaviest measured load left a follower 126 MiB under its cache plus 1 GiB. So a state of over about 120 GB could break that bound (reasoned; no such state was built).

The core tester found three more faults in that store. Damage that it met was never repaired, so the audit stood still on every node until something else read that page.
Its hard links stayed, which put off the rewriting of the oldest run. And it overwrote the `forewarn_store_*` gauges.

**Fix.** The genesis is read in place by `Sparse`, which has no buffers or threads, and keeps at most 16 MiB of index whatever the state's size.
Damage raises the store's own alarm. A node's start removes the links that an earlier version left.
Opening one part's whole index for each look-up was rejected: at 84 GB that is a read of 1.3 MB.

**Tests.** `reading_the_genesis_takes_no_second_stores_memory` in `crates/ledger/tests/memory.rs` failed before the fix, and so did
`damage_that_a_search_meets_in_the_genesis_raises_the_stores_alarm` in `ledger.rs`.
`a_closed_store_is_read_exactly_in_however_little_memory` in `crates/store` checks the bound and the values.

**Cost.** Past 8 GB of genesis, such a look-up reads several pages in a row: 44 KB at 84 GB.
