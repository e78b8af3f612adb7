# P: each poll of a removed node's filter took 5 s
Status: partly fixed

**Found by** the clients tester. The changelog said that such filters work. They gave `filter not found` after 5 s, and ethers, which polls on, held up the calls that it batched with each poll.

**Cause.** Since [X1's fix](X1-removed-keys-still-work.md) no member talks to a removed node, which undid that part of [W8's](W8-filter-of-a-stuck-node.md).

**Fix.** The poll fails at once, and the manual says that a removal ends the node's filters. They are not kept, because a removed node must stay unheeded. So the tester's script, which counts the events that
ethers then misses, still exits 1: [ethers never makes a new filter](H-websocket-listeners-go-quiet.md).

Handing the cursors to a member before the removal was not built. An id names its keeper for ever, so every node would need a lasting map to the heir, through its own restarts and the heir's removal.
It would not help a node that is removed because it has died, which is the usual reason.

**Test**, seen to fail first: `polls::a_removed_node_is_not_asked_for_its_filters` in `crates/rpc/tests/api`.

**Cost.** None.
