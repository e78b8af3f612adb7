# L34: nodes dropped blocks for archives that could not be restored
Status: fixed

**Found by** the tester who recorded 0.6.0 under faults, a model. A running cluster was given a volume on each node. Every node trimmed, none had an alarm, and `restore` refused all five volumes: `it has no checkpoint yet`.

**Cause.** "This archive can stand in for the log" was decided in three places, by three rules. A volume needed no checkpoint, [on purpose](../one-archive.md): a conversion from 0.4.0 would otherwise take its room twice.

**Fix.** One rule, `Archives::can_restore`, decides for every archive whether a node may trim, leave a former archive, or speak for a volume in `remove-node`. Only the segments that 0.4.0 had already moved to the volume go without it, since they left the node's disk long ago.

| Case | Before | Test, which failed before |
|---|---|---|
| A volume's first checkpoint is not made yet | The node trimmed | `a_node_drops_nothing_until_its_volume_can_be_restored` |
| Volumes are replaced in turn, or their owners removed | Each passed for whole once it had the periods. It now has `archive-behind`, and `remove-node` is refused | `a_volume_that_is_filled_again_counts_only_once_it_can_be_restored` |
| An archive returns after thinning, a lead of that tester | Its old checkpoint counted, though the write sets after it were gone. Nodes trimmed for it, and would have ended `archive-moving`. A checkpoint must now be 512 blocks past the thin periods, and one is made at once | `an_archive_that_returns_after_thinning_is_not_relied_on_for_its_old_checkpoint` |

A former archive is also kept while only it has a checkpoint after a lost period. That has no test.

**Not changed.** After `accept-loss` nodes go on trimming while the chain is too short for a checkpoint 512 blocks past the loss. The promise excepts an object that every archive has lost, and `archive-behind` says so.

**Cost.** A node that is given a volume late keeps its log until the volume has caught up and has a checkpoint, as with a shared archive.
