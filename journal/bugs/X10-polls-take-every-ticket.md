# X10: polls of a dead node's filters shut out other calls
Status: fixed

**Found by** the access and stress testers, each alone. One client polled its 5,000 filters of a dead node, and another's polls and fills were refused for 5 s.

**Cause.** Each poll held one of the node's 4,096 tickets for calls between nodes, until it gave up.

**Fix.** Filters' orders take at most half of the tickets, and a tenth for any one keeper. The rest queue, within the same 5 s.
The testers proposed a share for each client. But on an open cluster all callers are one client, and a dead keeper would still stop that client's polls of live ones.

**Test**, seen to fail first: `polls_of_a_dead_nodes_filters_leave_room_for_other_polls_and_for_fills`.

**Cost.** At most 409 orders are on their way to one keeper, which at a round trip of 200 ms is about 2,000 a second.
