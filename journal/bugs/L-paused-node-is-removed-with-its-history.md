# A pause of 1.5 s let `remove-node` take a needed copy of history
Status: fixed, before any release

**Found by** reading, after `emptied_nodes_serve_at_once_and_count_as_faults_until_they_have_copied_history` failed once on a very busy machine. Its log was lost, so that this was its cause is a guess.
Three runs on one crowded core passed, and so did twelve with random pauses of up to 1.2 s.

**Cause.** The guard applied only if the leader had a report, under 1.5 s old, that the node held history. That lets a dead member be removed. But the command repeats its request for 15 s,
so one late report in that time let a live node go, and left two copies of history among four members. No block was lost.

**Fix.** Where the guard would refuse, the leader waits 5 s for the node's report. A node that sends none but stores entries counts as holding history.
Refusing for every silent node was rejected: a dead member would enlarge the majority for as long as the others copy, which can be days.

**Test.** `a_node_whose_history_is_needed_is_not_removed_during_a_pause`.
