# A replica with a read-only `keys/` could not be promoted, even in a disaster
Status: fixed

**Found by** the access tester, as a lead.

**Cause.** A promotion has the node save a new key, and `renew-keys --out` writes only a replica's.

**Fix.** If the node answers and takes no certificate, the command writes a member's keys beside the cluster's folders, and says to copy them, restart the node, and run it again.
Saving the key outside `keys/` was rejected: an operator who mounts that read-only has chosen where secrets lie.

**Test.** `a_replica_that_cannot_save_a_key_is_promoted_with_a_written_one`, which follows that advice through a forced start, and failed without the fix.
