# L26: a backup without its heads was given another cluster's chain

Status: fixed

**Found by** [the seeded story](../seeded-story.md), in one seed of 500.

**How it showed.** A restored cluster was backed up into the place that it shares with its ancestor. With the backup's heads lost, `--history backup/salvage` chose the ancestor's chain, which had been given up. The other way round, it chose a drill's. The restore's check passes wherever a checkpoint is from before the chains part.

**Cause.** Only the head says whose periods a backup has. Without it the longest chain in the place was taken.

**Fix.** A folder is passed over if the newest checkpoint names it as an ancestor, if it has another block there, or if a restore has founded a cluster after it. If the periods of two clusters still fit, the command fails, and says how to part them.

**Test.** `a_backup_without_its_heads_is_not_given_the_periods_of_another_cluster_in_its_place`, seen to fail first.

**Cost.** The blocks after the newest checkpoint are read once more.

**Left.** A backup of a restored cluster that has made no block and no period can still pass for that of another restored from the same block.
