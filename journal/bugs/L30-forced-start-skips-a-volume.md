# A member votes in a forced start before anybody has read its volume
Status: fixed

**Found by** the recovery tester, a model. `resume --lost` failed because a member was down, and said to start it. It was started at once, and 233 of 233 receipts on its volume were lost. So too when only its admin port was out of reach.

**Cause.** The command asked only the nodes that answered where their archives ended, and gave the order anyway. An order lasts 5 s. A node that had never had it still voted.

**Fix.** No order is given until every member that is not named has read its archives. A node votes in a forced muster only while it holds the order, and only for a log that reaches the order's last archived entry. The last part closes the moment in which the candidate still has an earlier order.

**Tests.** `a_member_that_starts_just_after_a_failed_command_has_its_volume_weighed`, `a_node_votes_in_a_forced_start_only_while_it_holds_the_order_…`, and the simulation's `a_member_that_the_operator_does_not_reach_…`, which also runs with the rule taken away.

**Replaced tests.** Two asserted the bug, and now assert the reverse. Two more used it to give an order that some members lacked, and now do that in other ways. Another model checked all four.

**Cost.** The operator must reach the admin port of every member that is not named.
