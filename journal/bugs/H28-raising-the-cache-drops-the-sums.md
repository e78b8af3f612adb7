# Raising the cache dropped every node's sums

The state tester followed the remedy for `cache-too-small`, and ran `restart`. Every node threw sound sums away, so for a while no leader could use witnesses.

A start refused a file with under half the wanted buckets. It now keeps any whose buckets are small enough to use.
Making `restart` wait for sums was rejected, since a scan takes hours at full size.

**Test:** `saved_sums_that_still_fit_outlast_a_larger_cache`. **Cost:** a larger cache gave smaller buckets only once the state outgrew the old ones, until [H33](H33-outgrown-sums-end-every-nodes-witnesses.md) was fixed.
