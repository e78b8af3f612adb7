# A forced start from an archive brought a removed client back
Status: fixed, before any release

**Found by** reasoning, when [forced starts learnt to read archives](L-forced-start-ignores-the-archive.md).

**Cause.** An archive's entries end with its last period or checkpoint, which may be a day old. Its head had the clients as they were later, but only `restore` used that. Later rules were lost by both.

**Fix.** A head has the *decrees*: clients, access, rules, trust, replicas, sites and retired programs, with the id of the operator's last order. The command takes the latest from all nodes, and sends them with its order.
Each node keeps them in `owed-orders`. Once its log has a later forced start, and its state no order as late, it serves nobody, and the leader orders them in one entry. `restore` writes the same entry.

| Rejected, on paper | Why |
|---|---|
| The command gives the orders again | A long copy outlasts the command, and the removed client is served until then |
| One order for each difference | A crash halfway leaves no sign of which are done, and a change of the rules needs the head's time |
| Comparing the orders' indexes | They repeat after a forced start, so a second one could put an old head's clients over newer ones |
| Any node may send the entry to the leader | A stolen node's key could then add clients |

**Left.** An order in the 0.1 s before the leader was lost may be in no head. If a returning member takes the lead in the 0.1 s before the entry, the others wait for `move-leader`.

**Test.** `a_forced_start_keeps_the_orders_that_came_after_the_last_archived_block`.
