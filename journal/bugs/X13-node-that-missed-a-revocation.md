# X13: a node that had missed a revocation obeyed that operator
Status: fixed for a node that reaches any peer which knows. Open for one that does not

**Found by** reading: it was a known issue. A node that copies its data, or has no majority, may stay behind for hours.

**Cause.** A revocation reaches such a node only through the log.

**Fix.** A node that fails `/health` asks every peer for its trust before it gives a named operator a backup, or obeys one. It waits 0.7 s, and keeps the answers for 5 s.
Saving them was rejected: one stolen node could then revoke everybody for good. Now it can only hold off named operators at such nodes, and the authority's key still works.

**Test.** `a_node_that_missed_a_revocation_learns_of_it_from_any_peer`, which failed without the fix.

**Cost.** Up to 0.7 s for such a request beside a silent peer. Peers of 0.5.0 do not answer, and log a refused connection.

**What is left.** A node that reaches nobody cannot tell a revoked administrator from one who must force a start, with the authority's key offline. Refusing both would keep the cluster down. So would refusing after a long time out of touch: that is the state of every survivor of a disaster, whose last backup or forced start must then be ordered.
Expected to fail: `a_node_that_missed_a_revocation_and_reaches_nobody_refuses_that_operator`.
