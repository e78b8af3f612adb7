# A renewal beside `replace-authority` locked nodes out

**Seen** by a model that read the code and then ran both commands at once on five nodes. In three of seven tries, `renew-keys` took nodes back to the old authority, and the replacement's own check noticed.
With the replacement stopped between that check and its last order, both commands reported success, and all five nodes were left with keys from the ended authority, so that `status` reached none.
Without that pause the window is one order long, and longer during an election. A renewal from a timer is the likely trigger.

**Cause.** `renew-keys` loads its authority once, and a node took a certificate from any that it trusted. So "every node shows a key from the new authority" could stop being true after it was checked.
Two replacements, from two copies of `operator/`, could do the same to each other.

| Option | Verdict |
|---|---|
| One lock in `operator/` for both commands | Misses other copies of the folder |
| Check again after the last order | By then the node is refused |
| A node takes a certificate only from the newest authority that it trusts | Chosen. Every node has saved that list before the check, so the check stays true |

Two things follow. A replacement that is run again first makes its authority the newest, or one that was begun later and abandoned would block it.
And its last order has the epoch that follows the list it told the nodes, so the log refuses that order if another replacement has come between.

**Test.** `no_node_takes_a_key_from_an_outgoing_authority`.

**Also fixed.** `status` told a revoked operator that no node leads, and pointed to `resume`. It now says that the nodes refuse that operator.
