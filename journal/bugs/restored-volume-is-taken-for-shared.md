# A restore from a node's volume needed shared storage

**Found** in the [break test](../break-test-of-0.5.0.md), by restoring as an operator with no shared storage would. `restore` made the old node's folder the new cluster's one durable shared archive.

| The operator then | What happened on five processes |
|---|---|
| Gave each host a copy, since the message said that each needs it | The copies had one id, and each got some of the new objects. No node trimmed again, and four had `archive-failing` |
| Set `upkeep.archive` back to a volume on each node | No volume got a period, and no node could read a block from before the restore |

**Cause.** Restores predate volumes of objects. And a node reads a former folder only if it has noted that as its own.

**Fix.** The new nodes keep their setting, and `restore` notes the old folder as a former volume of each. The code that moves a volume does the rest, once it can recognise an inherited archive that has no marker yet.
One host with the folder is enough, since the others fill from its volume. Test: `a_cluster_that_is_restored_from_one_volume_fills_its_own_and_then_does_without_that`.

**Left.** Going from shared archives to volumes takes the same note, by hand.
