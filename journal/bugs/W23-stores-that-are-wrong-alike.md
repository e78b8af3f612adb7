# W23: a majority of stores that were wrong alike gave a wrong read
Status: fixed

**Found by** the review of known issues, and then reproduced. With no sums and a trimmed log, four stores with one invented balance confirmed each other.

**Cause.** The manual said that no record differs. The state root does.

**Fix.** Such a majority counts only once a scan has matched the node's own store with the root, since its start. Scans go on while such reads do.

That first fix left out nodes with `audit_share` under 1, on the ground that their root is no better than their stores. That is a reason to keep the store, and none to believe it. They now scan too. A store that differs raises `root-mismatch`, and no majority confirms it.

**Tests**, seen to fail first: `a_majority_of_stores_that_are_wrong_alike_give_no_wrong_read`, and the same `_with_unchecked_blocks`.

`without_sums_members_and_replicas_believe_a_majority_of_stores_and_no_two` needed wrong stores to believe a majority, and was replaced. A model that wrote none of this found the new one as strict.

**Cost.** If no node has sums, a restarted node gives errors for such keys until its scan ends: minutes for a large state. With unchecked blocks, a wrong root keeps those errors up until `clear-halt --check-root`.

## After a halt
A store that differed from the root was believed on a majority's word, if the cluster had ever had a halt. That was to keep the reads that a halt must leave, but an error is better than a wrong value. And once the halt is cleared, the root is right again.
Now such a scan shows nothing in a halt, and raises `root-mismatch` after it. The store is kept either way.
`in_a_halt_and_after_it_a_majority_confirms_only_a_store_that_has_matched_the_root` fails without that.
The core tester found the same on five nodes: after a cleared halt, a wrong store failed a read for good, with no alarm. It is not replaced by itself, since an earlier halt may have left the root wrong on every node.

**Cost.** In a halt for a wrong old value, a trimmed cluster with no sums refuses keys that its logs have not written, unless the node's store had matched before.

## What is left
| Case | Why |
|---|---|
| The stores go wrong alike after a scan | Sums are the only record that follows each write, and these nodes have none. A scan for each read would take minutes. Keeping the scanned files as a second record could double the store's room. Both were rejected by reasoning. `stores_that_go_wrong_alike_after_a_scan_give_no_wrong_read` is expected to fail |
| A bit flips in work under way | [It has its own page](flipped-bit-in-work-under-way.md) |
| With `audit_share` under 1, wrong blocks before the one that was found are served | That setting says to serve blocks unchecked. [The audit now goes on below a halt](halt-leaves-earlier-blocks-unchecked.md), so this lasts until it reaches them |
| The halt's file is deleted on every node | No record of it is then left anywhere |

**What was left** ended when [sums became compulsory](../compulsory-sums.md).
