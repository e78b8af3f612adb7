# `remove-node` failed if its node came to lead meanwhile
Status: fixed

**Found by** one failure of `nodes_are_added_replaced_and_removed_under_load` on a swamped machine. The successor did not win its election, and the old leader won the next.

**Cause.** The command looked only once at who leads. The leader then refused to remove itself.

**Fix.** It looks before each try, and hands over again, up to five times. The test is `a_node_that_comes_to_lead_while_it_is_being_removed_hands_over`.
