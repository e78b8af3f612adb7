# The end of cluster version 5

**Problem.** 0.6.0 could run at version 5, so that a cluster could go back to 0.5.0. That took about 25 gates, and eleven known issues were fixes that waited behind them. But data of every release must open, and all data before a finalized 0.6.0 is at version 5.

| Option | Verdict |
|---|---|
| Refuse old folders | Breaks the promise about stored data |
| Rewrite each stopped folder offline | Nodes' logs end at different entries, so no entry can be added alike to all |
| Serve at 5 until the operator finalizes | That is the mode to be deleted |
| Rise as soon as every member *supports* 6 | A stray 0.7.0 leader among 0.6.0 nodes would finalize an upgrade that the operator had not |
| Rise to 7 | It would take the way back to 0.6.0 for nothing |
| **The leader raises it to 6 once every member has announced this release. Nobody serves before** | Chosen |

## What it took

- **The wait is the one that ends a forced start.** A node already holds clients and orders back until an order has followed such a start. An old cluster is one more cause of that wait.
- **The order must be an operator's.** 0.6.0 refuses a raise in a node's name, and may replay the entry after going back. So `orders` shows `operator` for it.
- **That makes it pass for the end of a forced start,** and it would have hidden the orders that the start gave up. So it waits for the members' notes as that order does. If there is one, the entry that puts the orders back raises the version itself, which 0.6.0 already applies rightly. This let the special case for the last `disallow` go, with its field in an archive's head.
- **The archiver waits too,** since a state at version 5 may hold another cluster's order to thin. That replaced two guards, in retention and in the index.

A wrong guess: that an absent member would newly stop the first start. A cold start waits for every member anyway. Only after `resume --lost` is there a difference: the lost member must then be started empty, or removed. So the leader shows itself to operators' commands while the alarm `cluster-too-old` holds.

## What stays

The branches in `cluster/src/state.rs`, for replay. Reading old heads, whose halts and bars say less. Taking an unendorsed authority from a log at version 5. The two known issues about an archive that is unset at the upgrade's own restart also stay: they come from 0.5.0's folders, and not from the version.

Seven tests of the API's filters had run at no version at all, and so tested unshared filters. [They now use a replica](replaced-tests-of-0.7.0/options.md).

## Checked

- Every release's sample opens, rises to 6 and no further, and goes on.
- With the released 0.6.0, five nodes and a payer went up one node at a time, back, up again, and were finalized, with each release leading the other on the way. No payment failed, and the nonce equalled the receipts.
- 0.5.0's sample under an unfinalized 0.6.0: either release's `restart` refuses with the step to take. Replaced by hand, the new nodes served nobody until the fifth had started, and the next entry was the raise.
