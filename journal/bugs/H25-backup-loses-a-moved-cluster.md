# H25: `backup` never learnt of new nodes

Status: fixed

**Found by** the tester of operators' tools. With its own copy of `operator/`, a following backup failed for good once the first nodes were all replaced.

**Cause.** It only read `cluster.toml` again.

**Fix.** Each run lists the leader's members, in the file if it can, and in memory anyway.

**Test.** `a_backup_learns_of_nodes_that_another_operators_folder_has_added` in `crates/cli/tests/operator/backups.rs`.
