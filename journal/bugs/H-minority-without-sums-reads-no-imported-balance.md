# A minority without sums read no key that only the genesis had written

**Found by** the tester of the fix for [W23](W23-store-file-confirms-itself.md), which caused it. Two of five nodes failed 20 of 20 reads, even after a scan had found their stores right.

**Cause.** The genesis confirmed nothing, since a store begins as links to its files.

**Fix.** Once a scan has matched the store with the state root, any file that the two share is right, and a later merge cannot change the genesis. From then on they are two records.

**Test**, seen to fail first: `a_minority_without_sums_reads_unwritten_keys_once_its_store_has_matched_the_root`.

**Cost.** None is added. Such reads still fail while the scan runs, which is minutes for a large state. A scan at every start would hide that, and cost every node without sums a read of its whole state.
