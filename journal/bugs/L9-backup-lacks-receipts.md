# L9: a backup succeeded without receipted blocks
Status: fixed

Found by the operator's tester, and for a stale donor by the tester of the known issues. `backup` exited 0 with "no difference" and none of 300
receipted payments, from a cluster that waited for a lost node. It did the same from a cut-off follower, which it preferred for having no warning.

**Cause.** Nothing told the command how far the chain reached. It took whatever its donor had applied, and a node that has just started has
applied only as far as its store's last flush.

**Fix.** The command first asks the leader for its head, which the leader gives once a majority has confirmed that it leads. It copies only from a
node that has applied that block, and checks that the copy holds that very hash. With no leader it fails. `--incomplete` then copies from the node
with the newest log, up to that node's commit mark, and says that later blocks may have receipts.

**Tests.** `a_cluster_that_cannot_start_gives_a_backup_only_as_incomplete` and `a_node_that_is_behind_gives_no_backup` in `operator/backups.rs`
failed on 0.3.0. Both scripts and their controls exit 0.

**Cost.** A backup of a cluster without a leader needs a flag. So does one of 0.3.0's nodes by this program, since they do not know the request.
