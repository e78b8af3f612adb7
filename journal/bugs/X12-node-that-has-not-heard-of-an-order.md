# A node that has not heard of an order goes by the old access

**Open.** Both cases are from 0.5.0's known issues.

| Case | What it shows | Why it stays |
|---|---|---|
| A client is removed while a node is cut off | The blocks that the node has, which that client could read until then. It takes no payment, and `remove-client` names it | Nothing reaches the node. It could only refuse all keys after a time without a leader, and the manual promises those reads in an outage |
| A node starts from a folder made before the cluster was closed | Its status and metrics, until it has caught up. Nothing of the chain | Its folder truly says that the cluster was open. To refuse all until it has caught up would blind an open cluster's monitors during every rejoin |

**A fix to try** for the second: a donor could send the access at the start of a copy. That leaves only the time in which the node reaches no peer.

**Tests:** `a_node_that_missed_a_removal_refuses_the_key` and `a_folder_from_before_the_closing_shows_no_status_without_a_key`, which are expected to fail.
