# H33: every node dropped its outgrown sums in the same second
Status: fixed

**Found by** the size tester, a model.

**How it showed.** When the state passed 6 KB a bucket, all nodes threw their sums away and scanned. The leader then read every key itself, and no node had a second record for its reads.
Before that, a raised `cache` had left the buckets as large as they were.

**Cause.** New sums took the old ones' place before their scan, and every node's state crosses a size at about the same block. A start did the same with a file whose buckets were too large.

**Fix.** [Finer sums are built beside the old ones, one member at a time](../growing-sums.md). Sums of any size are loaded, and confirm reads.

**Tests.** `crates/state/tests/witnesses/growth.rs`, the turns' own simulation in `turns.rs`, and `crates/cli/tests/sums.rs` on real nodes. Every storm of the simulation now replaces each node's sums every 3 s.
The journal entry has 0.6.0 and the fix under the same load.
