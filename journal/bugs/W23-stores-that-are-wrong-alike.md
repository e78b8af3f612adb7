# W23: a majority of stores that were wrong alike gave a wrong read
Status: partly fixed

**Found by** the review of known issues, and then reproduced. With no sums and a trimmed log, four stores with one invented balance confirmed each other.

**Cause.** The manual said that no record differs. The state root does.

**Fix.** Such a majority counts only once a scan has matched the node's own store with the root, since its start. Scans go on while such reads do.

That first fix left out nodes with `audit_share` under 1, on the ground that their root is no better than their stores. That is a reason to keep the store, and none to believe it. They now scan too. A store that differs raises `root-mismatch`, and no majority confirms it.

**Tests**, seen to fail first: `a_majority_of_stores_that_are_wrong_alike_give_no_wrong_read`, and the same `_with_unchecked_blocks`.

`without_sums_members_and_replicas_believe_a_majority_of_stores_and_no_two` needed wrong stores to believe a majority, and was replaced. A model that wrote none of this found the new one as strict.

**Cost.** If no node has sums, a restarted node gives errors for such keys until its scan ends: minutes for a large state. With unchecked blocks, a wrong root keeps those errors up until `clear-halt --check-root`.

## What is left
| Case | Why |
|---|---|
| The stores go wrong alike between two scans, or after a halt | Sums are the only record that follows each write, and these nodes have none. After a halt the root is known to be doubtful, and refusing would end the reads that a halt must leave. No test can show the first: it takes a wrong merge in running processes |
| A bit flips in work under way | It can flip after the last check, as the reply is written. No software can exclude that. Checksums on the tables of recent blocks would narrow it, and were not built |
| With `audit_share` under 1, wrong blocks before the one that was found are served | That setting says to serve blocks unchecked. [The audit now goes on below a halt](halt-leaves-earlier-blocks-unchecked.md), so this lasts until it reaches them |
| The halt's file is deleted on every node | No record of it is then left anywhere |
