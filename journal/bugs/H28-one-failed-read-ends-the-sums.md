# One failed read ended the sums for good

The state tester failed the store's reads for a second during the scan. The node then had no sums until a restart, and no alarm.

`Upkeep::run` gave up on any error. It now waits for 1 to 10 s, and scans again. Sums that a block has condemned stay off until a restart, as do saved ones of blocks that a forced start gave up.
The first fix scanned again for those too. `saved_sums_that_are_ahead_of_the_store_…` then found its store locked by that scan, so this case is left as it was.

**Test:** `a_scan_that_fails_is_made_again`. **Cost:** the scan starts from its beginning.
