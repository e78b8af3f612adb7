# H: a second `cp -r` of the first folders stopped the cluster for good
Status: fixed

**Found by** trying the usual tools on five real nodes with a genesis of 44 MB, each once and then again over the running nodes.

| Tool | The first time | Again |
|---|---|---|
| `scp -r`, in its older protocol | Works | Works |
| `rsync -a`, `tar` | Works | Works for one user. As root they give the folders back to the operator's user. The nodes then stop, and name the permission. After `chown` they have every receipt |
| `cp -r` | Works | Nodes took the genesis for damaged. If all did at once, none came back, even after a further copy |

**Cause.** The genesis is shipped in its place, and `cp` empties each file before it fills it. A node that saw that set the part aside, with its store's file of that name, and asked its peers, which had done the same.

**Fix.** A start that no peer helps looks for each lacking part in its own `damaged/`, `genesis/` and `store/`, checks every page, and takes a sound one back. So the cluster goes on when the copy ends, or after another if it was interrupted.

**The tester of this fix** stalled `cp` in the genesis's manifest, which every node then set aside for good. That file now stays in its place, where each start judges it again. And a part whose check met a failed read was never tried again.
`a_file_of_the_genesis_that_every_node_saw_empty_is_used_once_it_is_whole_and_readable` fails without either fix.

**Weighed and not built.** Shipping the genesis packed too. A second `rsync` would then send all of it, and need its room again. Sparing the store's file when it is not the same one: a volume whose inode numbers change would then mend a file from itself without end.

**Tests.** `a_slow_copy_in_place_over_every_node_stops_them_only_until_it_is_done`, in `operator/deployments.rs`, failed before. `every_usual_tool_deploys_a_cluster_and_loses_nothing_when_it_is_run_again` runs `rsync`, `cp` and `tar`, as one user.

**Cost.** A start that waits reads each such file once. `cp` over running nodes still stops them while it runs.
