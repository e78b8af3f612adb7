# Who may hold what a command gives up

Each command for disasters used to make its own list of who might have the data, mostly from the operator's folder. A new kind of holder reached only some of the lists.

Now `Census::check`, in `admin/src/holders.rs`, takes the nodes' reports and what is at stake. It passes only if every holder has shown that it lacks that, or the operator has named it. It does no I/O, so tables of cases and the simulation run it.

| Weighed | Why not |
|---|---|
| Refresh `cluster.toml` whenever it is opened | That needs a leader, and a forced start has none |
| Let each node check the order against its own list of replicas | The node cannot see the replicas' reports, so it could only check that the order mentions them |
| Let a node vote in a forced muster without the order | Then nothing shows that its archives were weighed |

The simulation has one archive for all, and a spare with a committed log stands for a replica. So it tests the decision and the voting rule. Volumes are tested on real processes.
