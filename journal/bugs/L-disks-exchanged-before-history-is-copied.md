# Exchanging every disk in turn lost the oldest blocks
Status: fixed, before any release

**Found by** a tester of the log's base. With no archive, it emptied each node in turn, and each time waited until `forewarn status` succeeded and every `/health` was 200. Blocks 1-372 were lost for good.

**Cause.** In 0.4.0 both signs meant "has the whole log". Once [a node served before it had history](../log-base.md), they meant less. The lack was an alarm, but only a warning, which fails neither.
The commands that remove a member were guarded, and emptying a disk needs no command.

**Fix.** `status` fails while any node has `history-incomplete`, which also has its own alert. `/health` fails while a peer has blocks that neither the node nor an archive has.
It passes if no peer has them, or history that is lost would take every node out of the balancer.

**Test.** `emptied_nodes_serve_at_once_and_count_as_faults_until_they_have_copied_history`.
