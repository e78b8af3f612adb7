# L12: a power cut soon after deployment lost the cluster
Status: fixed

Found by the tester of the known issues. Five folders were copied to their hosts as the manual says, the nodes started, and 20 payments got
receipts. A power cut seconds later left the settings, the keys and the genesis record empty on all five, and none started.

**Cause.** A node synced what it wrote, and never what it was given. `rsync` does not sync either. The same mistake was in
`replace_file`, which synced a file and not its name, so the roster could go back after `add-node` or `remove-node`. Nor were the
new folders above a first backup synced.

**Fix.** At every start, before it opens its data, a node calls `syncfs` on each volume that holds a part of its folder. That covers an
edited `forewarn.toml` too. If the call fails the node says so and tries again. `replace_file` syncs the folder, and `make_folder` the
parent of each folder that it makes. An `fsync` of each file was considered: a log has thousands, and a slow disk would pay for each.

**Tests.** `crates/cli/tests/operator/durable.rs` watches the real program with `strace`. Both tests failed on 0.3.0.
`power-cut-after-deploy-loses-cluster`, with `restored` and `control`, and `power-cut-after-add-node-gives-id-twice` exit 0.

**Cost.** A start waits for whatever else is unsynced on its volume: 30 to 230 ms on a machine with nine builds running.
