# W24: a replica called a payment's only send a duplicate
Status: fixed

**Found by** the record tester. A replica's links were down for 3 s, while its payment was applied. The resent call got `duplicate`, though no member had failed.

**Cause.** The resent call was given the credit. But its source took every success in a block over 2 s old for a late repeat, and the replica had only just learnt of that block.

**Fix.** The source compares the block with what was settled when the call first came, as its gateway does.

If a source that had a copy is dead or silent, nobody can tell whether it gave the credit to another call. The replica said `duplicate`, and now says `undated`.

**Tests.** `a_payment_that_was_sent_once_succeeds_however_late_its_replica_hears_of_it` was seen to fail first. `a_call_whose_first_copy_may_have_made_the_payment_is_no_duplicate` came with its new type.

**Cost.** A source takes its gateway's lock once for each of a replica's payments, where it took it once for each frame.

## The block names the replica's call
That left a payment's only send with error 4 if its source died. A block named only the source's gateway, which may have spent the credit on an equal call.

**Fix.** From version 6 a replica draws a *tag* for each call, and the block names the copy by it (`pipeline/src/gateway/tags.rs`). The replica reads its success there, whatever has become of the source.
So the source may give that credit to no other call, until the replica says that its own has timed out. The name keeps the top 24 bits of the gateway's, so that questions still find it.

A promise from the source to keep the credit for the replica was rejected by reasoning: it can be lost with the link, unless each payment waits a round trip for it.

**Tests.** `a_payment_that_was_sent_once_succeeds_though_its_source_dies` was an expected failure. `the_credit_of_a_replicas_call_goes_to_no_other_until_the_replica_releases_it` came with the new field.

**Cost.** A replica's payment takes about 11 more bytes in its block, and 8 in each message. The credit is now lost with the replica, as it is with a member: if that dies, a retry within 2 s gets `duplicate`.
