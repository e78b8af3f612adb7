# T: the test of a slow copy in place had to win a race
Status: fixed

**Found by** CI, where `a_slow_copy_in_place_over_every_node_stops_them_only_until_it_is_done` gave up waiting until every node waits. The logs show a healthy cluster.

**Cause.** The test was wrong. `cp -r` splits the hard link between the genesis's part and the store's, so a node has a sound copy until it notices the emptied file and sets both aside. It looks once a second.
The test paused all five nodes while it emptied the files, and took it that they would then notice together. They did so only because they had started together. A node that noticed early was mended from one that had not, and then mended the rest.
Starting the nodes 190 ms apart gave the same failure.

**Fix.** The nodes now go on one at a time, each until it has set the part aside, and only then all together. No assertion or limit changed.

**Test.** It passed 3 runs with the starts 190 ms apart, and 24 on a machine with a load of 110, six of them on two cores. It still fails without [the fix that it is for](H-copy-in-place-stops-the-cluster.md).

**Cost.** The test takes 30 s.
