# A forced start takes its list of replicas from the operator's folder
Status: fixed

**Found by** the design reviewer, a model. From a folder older than a replica, `resume --lost` exited 0 and gave up 20 of 20 receipts that the replica served. From one older than a promotion, it dropped the promoted member from `--lost`, and the cluster stayed down (H27).

**Cause.** Roles and replicas came from `operator/cluster.toml`, which only a leader can bring up to date.

**Fix.** A report names every replica that its node has heard of: in its state, in its `replicas` file, or by a call in the last minute. It also names the nodes that it has links with. The command asks all those, and `Census::check` in `admin/src/holders.rs` decides from the reports. See [the design](../holders.md).

**Tests.** `replicas::old_folders`, `admin`'s `holders::tests`, and the simulation's `tests::holders`.

**Cost.** A replica that was removed while a surviving member was down must be named, unless the folder has seen its removal. Nodes of 0.5.0 name only the replicas in their stores.
