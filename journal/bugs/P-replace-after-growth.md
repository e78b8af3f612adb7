# `replace-node` refuses a dead founder of a cluster that grew to an even size
Status: open

**Found by** the operator tester. Four nodes grew to six, a founder died, and there was an election. `replace-node` then fails with "node 0 must catch up, or be removed, before the cluster can grow". Nothing is lost.

**Cause.** The command adds before it removes, and so passes through seven members, which tolerate three old disks. The dead founder and three old ones could then muster as the first four.
The leader cannot count on a log that has no entry of its own term, so the rule is needed. The manual spoke only of members that had missed a change, and now says what to do: `remove-node`, and then `add-node`. At an even size, that order lowers no tolerance.

**Not built.** The command could remove first in this case. It must be safe to interrupt and run again, and it finds its newcomer by the member that this replaces.

**Test.** `a_dead_founder_is_replaced_in_a_cluster_that_grew_to_an_even_size` is expected to fail.
