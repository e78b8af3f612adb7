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

## That fix broke replicas

A replica's only peer is its source, so it never had three stores. On a trimmed cluster with no sums, 15 of 15 cold reads failed there.

| Option | Verdict |
|---|---|
| A replica believes its source's bare answer | Rejected, reasoned. It is this bug again |
| A replica asks every member | Rejected, reasoned. It has no links to them |
| **The source confirms the value as for a client of its own** | Built |

That has its own thread and queue: on the one that answers members, two sources would wait for each other. Either thread drops what is left of a batch after a second.
A source that can confirm nothing gives its bare word. Silence would cost the replica a second, and make it think itself cut off.

`without_sums_members_and_replicas_believe_a_majority_of_stores_and_no_two` failed at the replica's first read before this. It also covers a member's majority, which had no test.
**Not measured:** a replica's rate of such reads. Its source polls for a majority one key at a time, so between sites a burst of them can still get errors.
