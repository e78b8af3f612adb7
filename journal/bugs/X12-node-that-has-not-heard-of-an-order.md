# A node that has not heard of an order goes by the old access
Status: fixed for a starting node that reaches a healthy member. No fix is possible for one that does not

Both cases are from 0.5.0's known issues: a client is removed while a node is away, or a node starts from a folder that was made before the cluster was closed.

**Cause.** Until it has caught up, a node guards its status and metrics by its file `access`. A copy of the chain can take hours.

**Fix.** Until it serves, it asks one peer every 0.5 s, and takes the access of any member that passes `/health`. Peers of 0.5.0 are not asked.

**Test.** `a_node_that_cannot_catch_up_learns_from_a_member_who_may_see_its_status`, which failed before.

**Cost.** Two handshakes a second for each node that is recovering.

## What remains

| Case | What it shows | Why it stays |
|---|---|---|
| A client is removed while a node is cut off | The blocks that the node has, which that client could read until then. It takes no payment, and `remove-client` names it | Nothing reaches the node, so it sees just what it would in an outage with no removal. The manual promises reads then |
| A folder from before the closing starts, and reaches no healthy member | Its status and metrics. Nothing of the chain | Its folder truly says that the cluster was open. It is the same as an open cluster's node in a cold start, whose alarms are needed most |

**Weighed:** refusing all keys after a long time out of touch. Any limit leaves the removed client that long, and ends every honest client's reads and monitors in a longer outage, just when they matter.

**Tests:** `a_node_that_missed_a_removal_refuses_the_key` and `a_folder_from_before_the_closing_shows_no_status_without_a_key`, which are expected to fail.
