# A wrong genesis state condemned sound stores, again and again
Status: fixed

**Found by** the state tester, by reading, and then reproduced. A node without sums had a sound store, and an invented balance in its genesis state. Each read of it made the node copy a store, and none was answered.

**Cause.** The genesis may contradict a store. But a rejoin checked only the store against its root, so a wrong genesis was copied, and was kept through every repair.

**Fix.** The check of a copied store also scans the genesis state, unless they are the same files. One that does not match its root is dropped, as by a trim.
Rejecting the copy instead was rejected by reasoning: if every donor has that genesis, no node could rejoin.
Both scans now open their store without its merges, which another lead feared would begin to rewrite a large copy.

The audit took a dropped genesis for a passing error, so the check of a retired program tried that block for ever. It now counts as history that the node lacks.

**Tests**, seen to fail first: `a_wrong_genesis_does_not_condemn_sound_stores_for_ever` and `to_the_audit_a_dropped_genesis_is_before_its_history`.

Reads after a halt [have their own scan](W-wrong-genesis-is-served-after-a-halt.md).

**Cost.** A rejoin of a cluster that has not trimmed its log scans the genesis state too.
