# X10: one client's pipelines refused the others' payments
Status: fixed

**Found by** the stress tester. A reader with a quota pipelined 1,000 calls on each of 350 connections, and about nine in ten of another client's payments were refused.

**Cause.** Requests that waited for their turn were charged to the node's budget, and not to their client's half. So were notifications.

**Fix.** Both are charged to the client. A request of no client is charged to its connection's last one. If there is none, the node reads no further until it is answered.
At first any such request stopped the reading, and `only_a_payment_runs_before_its_turn` hung: a payment may wait for one behind it.

**Test**, seen to fail first: `one_clients_pipelines_leave_room_for_another`. Notifications have none.

**Cost.** One more count of references for each HTTP request.
