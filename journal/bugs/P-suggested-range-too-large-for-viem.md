# P: the range that `eth_getLogs` suggested was too large for viem
Status: fixed

**Found by** the clients' tester. The suggested range held 20,000 logs, or 12.6 MB, and viem refuses a reply of over 10 MiB.

**Cause.** The range was filled up to the limit that had been met.

**Fix.** It now ends before the block that takes it past 8 MiB, as a poll does. What a query may return is unchanged.

**Test.** `the_suggested_range_is_small_enough_for_viem` failed before. The tester's script and its control exit 0.

**Cost.** A client that follows the suggestions makes more calls.
