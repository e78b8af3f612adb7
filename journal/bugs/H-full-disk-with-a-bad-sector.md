# A node with a full disk and a bad sector keeps a cold cluster down
Status: open

**Found by** the tester of the recovery fixes. Nothing is lost, and room on that node ends the wait. A node with a full disk also ends at its start if its first folder was copied over it again.

**Cause.** A start answers its peers only once it has read its log and manifests, and replacing a bad sector needs room for a copy. The second case rewrites `unpacked`, although that has not changed.

**To try.** Let such a node vote as an empty disk, and take an unreadable manifest for a lost one. Skip the needless write. No fix has been tried, and there is no test yet.
