# Every log has lost the same end, and every store is past it
Status: fixed

**Found by** the core tester, a model, as a lead, and then shown by deleting the last files of all five logs. Each node said to move its data aside, which would have left no copy of anything.

**Cause.** A store opens only with its last blocks, and a node gets another only from a peer or an archive. With every store moved aside, all five wait with `no peer answers`.

**Fix.** The alarm says to move nothing if every member has it and no archive has a checkpoint.

**Found again** by the next core tester, within the manual's own advice. Three survivors shared a recent hole, and each was told to move `data/store` aside. No forced start then brought them back, though each had the genesis and a sound log up to the hole.

**Fix.** Under an operator's order, a node with no store and a log from the first entry links its own genesis state, checks that against its root, and goes on from there. It does so only once no peer has given a store for 2 s, and its archives have had a turn.
That store is what a donor which had never saved its own would give, so the usual rules decide the rest. With no order a node still waits, since a peer may only be slow to open its store.

**Test.** `a_forced_start_goes_on_from_the_genesis_and_the_logs`. It replaces one that was expected to fail in the same way. The simulation's host has no genesis to link, so it does not cover this.

**The alarm** still sent every such cluster to a backup, which may be far older than the logs: a tester, a model, followed it and lost 390 of 410 receipts. A node with the genesis and its whole log now names the block that those lead to.
A backup that has that block comes first, since it may reach further and have later orders. With none, the forced start keeps more. A trimmed node's advice is as before.
Followed once on five nodes with the same hole, it kept the blocks that it named. `a_forced_start_from_the_genesis_is_advised_only_where_it_can_work` tests the words.

**Cost.** Such a node applies its whole log again.
