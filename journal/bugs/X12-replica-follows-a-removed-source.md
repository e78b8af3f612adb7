# X12: a replica went on following a removed source
Status: fixed

**Found by** the access tester, by reasoning. The manual says that `remove-node` ends what a replica's stolen keys can do.

**Cause.** A replica hears of a removal only in the log, which it gets from that very source.

**Fix.** `remove-node` tells each replica that still follows the removed node after 5 s to refuse its keys. The replica then takes another source.

**Test.** `a_replica_leaves_a_removed_source_that_keeps_its_removal_to_itself`, which failed without the fix.

**Limit.** Until then a source is believed, so stolen keys can feed false blocks to the replicas that follow them. Only commits that the members sign would end that, which was not tried: it is a new protocol on the payment's path.
Expected to fail: `a_replica_takes_no_entry_that_its_source_has_made_up`.
