# A forced start from an archive forgot its halt
Status: fixed

**Found by** the core tester, a model, as a lead. The test below then showed it: every `data/` was lost in a halt, and the cluster served the wrong block with no alarm.

**Cause.** A head notes the halt, but only `restore` and `verify` read that.

**Fix.** A node takes that halt with the order, if the archive or its own log has the block, unless its folder shows that it was cleared. It tells the others as it would any halt.

**A fix that fell short.** At first only a node that had to copy the archive's end read the halt, and only for an archived block. The tester of the operator's tools, a model, showed that the usual survivor has that end, since archives lag. A halt is in no entry, so such a node may have missed it all the same.

**Tests.** The three in `crates/cli/tests/operator/going_back/halts.rs`, which failed before.

**Cost.** Every node reads the heads again every 5 s while the order stands, and takes no order while that fails. A halt that was cleared in the moment before the loss must be cleared again.
