# An archive's folder that was made again regained its id

**Since [fixed](L25-moved-folder-is-made-again.md).** A test moved the archive's folder away from running nodes, and they made it again. The test's rename back then failed.
It was [changed](T-two-tests-race-their-clusters.md) to exchange the folders, and the checker of that change found that it hides this bug.

In the log, the archive's confirmation failed, and passed again 34 ms later. The likely cause is that `pin` writes a head with no `confirm()`, and `Archive::marked` makes the marker again from any head.
Periods that are written there could then count as archived, and vanish when the real folder returns. No loss has been shown.

To fix it, confirm before a head is written, and take a head's id only if its history is present. The test should then assert that the new folder never has the old id.
