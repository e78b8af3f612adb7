# A pause of 1.5 s let `remove-node` take a needed copy of history
Status: fixed, before any release

**Found by** reading, after `emptied_nodes_serve_at_once_and_count_as_faults_until_they_have_copied_history` failed once on a very busy machine. Its log was lost, so that this was its cause is a guess.
Three runs on one crowded core passed, and so did twelve with random pauses of up to 1.2 s.

**Cause.** The guard applied only if the leader had a report, under 1.5 s old, that the node held history. That lets a dead member be removed. But the command repeats its request for 15 s,
so one late report in that time let a live node go, and left two copies of history among four members. No block was lost.

**First fix.** Where the guard would refuse, the leader waited 5 s for the node's report. A node that sends none but stores entries counts as holding history.
Refusing for every silent node was rejected: a dead member would enlarge the majority for as long as the others copy, which can be days.

That only moved the limit: a pause of 6 s still gave up the copy, and so did `replace-node` for a node that was cut off.

**Fix.** Time no longer decides. A silent member counts as holding history, unless the operator gives `remove-node --lost`, which a member that answers overrides.
That also answers the objection above. Where a majority of the rest has all history, as after any one death in a sound cluster, nothing more is asked.
Otherwise `replace-node` waits for the new node's copy, and names `--lost`.

**Tests.** `a_node_whose_history_is_needed_is_not_removed_during_a_pause`, whose last step, the removal of a dead node, now gives `--lost`.
`no_length_of_silence_gives_up_a_needed_copy_of_history` and `a_dead_node_whose_history_is_needed_is_replaced_once_its_heir_has_a_copy` failed before this fix.
