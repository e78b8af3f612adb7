# W24: a replica called a payment's only send a duplicate
Status: fixed, but a call whose source has died still gets no success

**Found by** the record tester. A replica's links were down for 3 s, while its payment was applied. The resent call got `duplicate`, though no member had failed.

**Cause.** The resent call was given the credit. But its source took every success in a block over 2 s old for a late repeat, and the replica had only just learnt of that block.

**Fix.** The source compares the block with what was settled when the call first came, as its gateway does.

If a source that had a copy is dead or silent, nobody can tell whether it gave the credit to another call. The replica said `duplicate`, and now says `undated`.
A success there needs the block to name the replica's call. That changes the gateways' messages and the path of every such payment, and was not built.

**Tests.** `a_payment_that_was_sent_once_succeeds_however_late_its_replica_hears_of_it` was seen to fail first. `a_call_whose_first_copy_may_have_made_the_payment_is_no_duplicate` came with its new type.
`a_payment_that_was_sent_once_succeeds_though_its_source_dies` is expected to fail.

**Cost.** A source takes its gateway's lock once for each of a replica's payments, where it took it once for each frame.
