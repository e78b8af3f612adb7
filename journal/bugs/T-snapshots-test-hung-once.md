# A test of snapshots hung once
Status: fixed, in the test. The cause is inferred, since that run's logs were not kept

`a_majority_of_snapshots_waits_beside_nodes_that_must_copy_their_stores` once gave up after 90 s, on a machine at a load of 300. Node 0 neither served nor had the alarm that names the members 0, 1 and 2. 188 more runs passed.

**Cause.** It is the only test that starts two nodes in a row through `run_full`. That installed one shell script for both. If node 3's shell had yet to open it while it was being replaced for node 4, node 3 never ran. The cluster then rightly waited for it, with another alarm.

**Evidence.** Those steps alone, at a load of 220, failed 3 times in 1,400 with `sh: cannot open …/full`. With a script for each node, none of 1,400 did.

**Fix.** Each node has its own script. The assertions are the same. Another model checked the change.

**Wrong guesses.** A slow `syncfs` in a start: it took at most 20 ms at that load. A kill that tears the log's end, so that a full disk votes as a fourth empty one: not ruled out, but it needs the kill to split one small write.
