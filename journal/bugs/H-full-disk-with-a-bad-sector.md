# A node with a full disk and a bad sector kept a cold cluster down
Status: fixed

**Found by** the tester of the recovery fixes. Nothing was lost, and room on that node ended the wait. A node with a full disk also ended at its start if its first folder had been copied over it again,
which went with [the packing list](H-torn-packing-list.md).

**Cause.** A start answered its peers only once it had read its log and manifests, and replacing a bad sector needs room for a copy. So does mending a damaged log, or noting that it is old.

**Fix.** A start that lacks room for any of these [votes as an empty disk](L-passing-fault-blanks-the-only-copies.md), by what its log shows. If it alone has the best log, the cluster still waits for room, since that log may hold a receipt.

**Test.** `a_node_with_a_full_disk_and_a_bad_sector_does_not_hold_up_a_cold_start` failed before the fix.

**Cost.** None while the disk works.
