# Two wrong stores confirmed each other

**Symptom.** Nodes with no sums hold the same invented balance. One asks another, which reads its own store and agrees, and a client gets that balance.
`stores_that_are_wrong_alike_do_not_confirm_each_other` fails so if bare answers count.

**Cause.** A peer's answer did not say whether anything but its store stood behind it. One bug in a merge could spoil the same key on every node.

| Option | Verdict |
|---|---|
| A node with no sums never answers | Rejected, reasoned. A trimmed cluster with no sums could never again read a key that has its genesis value |
| Always ask for a majority | Rejected, reasoned. Four to eight reads a key, and it believes a common bug that the log would show |
| **A bare answer confirms nothing. The log decides, and only if it cannot does a majority of stores** | Built |

After a bare answer the next question goes to the next peer, so a node settles on one that has sums.

**What no read can tell.** A majority of stores, and at least three, are wrong alike, none of them has sums, and the asker's log does not reach the key's last write. No record that it has heard from then differs.

**The price,** not measured: while no peer has sums, each cold key costs a search of the index and a block, where it cost a peer's read.
