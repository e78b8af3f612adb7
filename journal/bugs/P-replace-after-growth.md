# `replace-node` refuses a dead founder of a cluster that grew to an even size
Status: fixed

**Found by** the operator tester. Four nodes grew to six, a founder died, and there was an election. `replace-node` then fails with "node 0 must catch up, or be removed, before the cluster can grow". Nothing is lost.

**Cause.** The command adds before it removes, and so passes through seven members, which tolerate three old disks. The dead founder and three old ones could then muster as the first four.
The leader cannot count on a log that has no entry of its own term, so the rule is needed.

**Fix.** The request to add names the member that is being replaced. If that is the one in the way, and it has been silent for 5 s, the leader removes it first. From an even size, that lowers no tolerance.
The roster keeps the old node until the end, so an interrupted command finds its newcomer as before.

**Test.** `a_dead_founder_is_replaced_in_a_cluster_that_grew_to_an_even_size`, which was expected to fail.
