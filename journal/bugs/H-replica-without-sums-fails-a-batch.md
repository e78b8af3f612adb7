# A replica of a cluster without sums failed most of a batch of balances

**Found by** the tester of the fix for [W23](W23-store-file-confirms-itself.md), which caused it. With members 30 ms apart and no fault, 166 of 200 reads got an error.

**Cause.** A source starts its reads together, and finishes them in turn. It asked one peer at a read's start, and all of them only at its end. So each key cost a round trip, and those left after a second were dropped. A trimmed cluster had that before the fix too. A leader's refusals are confirmed in the same way.

**Fix.** One question serves every stage of a read, and reads that are finished in turn send it to all peers at their start.
A first idea was to widen questions only after one had needed a majority. That would still have failed the first batch.

**Test**, seen to fail first: `a_source_without_sums_vouches_for_many_keys_in_one_round_trip`. The tester's script gives 200 of 200 in 0.6 s.

**Cost.** While a source or a leader has no sums, each such read costs a read on every peer, even if one has sums. A peer that disputes a value now always counts against the genesis, where it used to race the others, so that read gets an error until a scan has ended.
