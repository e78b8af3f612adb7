# H: leaving a thinned archive could strand a node's index

Status: fixed, before any release had it

**Found by** the tester of fixes. With `upkeep.archive` unset, one or two of five nodes then failed most old reads for good, with no alarm.

**Cause.** A node let go of the old archive once its log and its annex had the blocks. Its index was still fetching their pieces from there, and makes them from the log only if that begins at block 1.

**Fix.** The node also waits until its index has every piece that no remaining archive has.

**Test.** `a_new_node_copies_thin_history_from_its_peers_annexes` now asks every node for old receipts. It is a race, and that test was not seen to fail.

**Cost.** None.
