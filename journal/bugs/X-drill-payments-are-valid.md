# Payments that were signed for a drill are valid on the live ledger

**Open.** The tester who followed the manual found it.

A signature names only the chain id, and a restored cluster keeps that, so that lost payments can be sent again. The live ledger gets the same bytes as for a real payment, so no check there can tell them apart.

The only fix is a new chain id for the copy, from the restored block on. The id is part of the genesis. Decoding, `CHAINID`, programs, system transactions and every replay would have to take it by block, and tokens' permits may keep the old one. That is a feature, and was not built. Until then, a drill must sign with keys that have no funds or rights on the live ledger.

**Test:** `a_payment_that_was_signed_for_a_drill_is_refused_by_the_live_ledger`, which is expected to fail.
