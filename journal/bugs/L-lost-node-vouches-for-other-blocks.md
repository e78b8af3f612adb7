# A lost node's audit counted for blocks that it never saw
Status: fixed

**Found by** reading, as a lead from an earlier tester. The test below then showed it on five replicas in one process. It was not tried on real nodes.

**Cause.** Nodes tell each other how far the audit is by block numbers alone. A forced start gives the numbers of lost blocks to others. A lost node that returns reports each second until it learns of the fork,
so any of the new blocks whose turn was still left passed for checked, and a wrong one was never found.

**Fix.** The report names its sender's last applied entry. It counts only if the receiver has that entry, or ends earlier in the same term. That takes no read, and nothing is kept for later: a node that is a term behind takes the next report.

**Test.** `a_lost_nodes_audit_of_its_own_history_counts_for_no_block_of_ours` failed before: no node halted.

**Cost.** A few bytes a second.
