# H: a leader that no follower could hand a payment to stayed in office
Status: fixed

**Found by** the core tester. Packets of over 1,400 bytes to the leader were lost, as with a wrong MTU. No follower gave a receipt for as long as that lasted, and no node had an alarm. Nothing was lost.

**Cause.** Each channel has its own connections. Heartbeats, acknowledgements and empty blocks are small, so [consensus saw a storing majority](H2-leader-that-cannot-commit.md). Only the connections for payments jammed, and only the followers' `/health` looked at those.

**Fix.** Each node [compares its links for payments with the clock's](../../docs/failover.md#a-leader-that-payments-cannot-reach). If most of the first have been down or kept breaking for 15 s while the second held, it raises an alarm, and is treated like a node with a wrong clock: it hands over, and stands last.

| Rejected by reasoning | Why |
|---|---|
| Judge against the link for heartbeats | A node that is copying a store has that link long before the one for payments, so a start would set it off |
| Count only links that are down | If a handshake is small enough, a link opens again at once, and jams again |
| Ask only whether a majority is linked | Members that are down would count against the leader |

**Tests.** `a_leader_that_payments_cannot_reach_hands_over` in `crates/cli/tests/vitals.rs`, which gets no receipt in 90 s without the fix, and three of the rule in `crates/node/src/vitals/tests/links.rs`. The tester's script exits 0, with and without jumbo frames.

**What the tester of the fix found.** Both needed a probe with large packets between the nodes.

- **Clients used only half of the followers.** The other links were idle and held, so the leader stayed, with no alarm. Now any jammed link raises the alarm, but the leader still stays. A lower threshold would let a minority's own faults move it. Test: `a_leader_hands_over_if_every_link_that_carries_payments_is_jammed`.
- **Large packets reached no node.** This is the fix's own doing. The successor's first block has its own clients' payments and cannot commit, so elections go on until the network is mended. Before, the leader stayed and took small payments that were sent to it, though no follower gave a receipt. The fix stays, since it ends an outage that one node's fault causes. Test: `a_leader_stays_if_large_packets_reach_no_node`.

**The probe** is in `vitals/soundings.rs`. It runs only while a link is jammed, so a full link at peak traffic cannot set it off. Each member tries this node and one other, which tells this node's fault from the sender's and from the network's. Padding the keepalives was rejected: it would jam links over which small payments still pass. It delays a handover by up to 4 s.

A node that is unfit in this way also no longer counts as able, so it is not named heir. That has no test of its own.

**Cost.** Payments stand still for about 17 s first. A node that meets the fault again within 10 minutes raises the alarm, but leads on until those are over. Nothing is added to a payment's path.
