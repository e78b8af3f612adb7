# A test of snapshots hung once
Status: open. The cause is not known

`a_majority_of_snapshots_waits_beside_nodes_that_must_copy_their_stores` once gave up after 90 s, on a machine at a load of 300. Node 0 neither served nor had the alarm that names the members 0, 1 and 2. The nodes' logs were not kept. Nothing shows that the cluster started, so no loss is suspected.

**Tried.** 188 more runs at that load passed, 89 of them on two cores. Ten others ended at one moment, before the test had begun, since a node of each got SIGKILL. In that second another run was being ended by its processes' ids, some of which had probably been reused.

**A guess,** by reading. The test kills nodes 3 and 4, and starts them with full disks. If a kill leaves a log that needs a write to open, that node votes as an emptied disk. The cluster then rightly waits, but its alarm names four members, and the test knows only the words with three. A failure prints every node's log, which would show that.
