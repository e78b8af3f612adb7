# An archive could lose its newest head, or its only one
Status: fixed

**Seen** once in CI, in `s3_that_is_encrypted_is_all_that_a_cluster_needs_to_pay_again`, at a load of over 100: `restore` said `heads is empty`. Twelve runs at a load of 175 did not repeat it.
That run may only have come before the first head, so its test now waits for one, which its checker agreed with. The cause below is shown by a seeded test, and not by that run.

**Cause.** A head's number could be used twice. A node that lagged wrote an older head under the highest number, and two others each set out to delete it. After the first had, a third node took that number for a new head, and deleted the one before. The second then deleted the new one. A confirmed `remove-client` could go with it.

**Fix.** A head replaces only those with lower numbers, so the highest is never deleted. A node whose head is not the highest writes it again. A slow writer can still take a number that was freed, so a head counts only once a later listing shows it as the highest.

**Test.** `head_races.rs` runs four nodes' calls of `pin` in a seeded order of requests. Without the fix, seed 13 lost a confirmed head. With it, 1,000 seeds pass.

**Cost.** One more listing for each look at the head, and one more head after a lagging node's. Nodes of 0.5.0 can still cause it.
