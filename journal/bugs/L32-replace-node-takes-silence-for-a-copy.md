# `replace-node` takes a silence, or the lack of an alarm, for a finished copy
Status: fixed

**Found by** the recovery tester and the tester of leads, both models. The old node was removed while the new one lacked over 300 blocks, or was dead.

**Cause.** The command waited only while the new node answered with `history-incomplete`. It did not answer during a restart. With one of two archives away, it had no alarm until it had searched its peers.

**Fix.** [`Census::check`](../holders.md) needs the new node to serve, and to say that it lacks no more of what no archive keeps than the old one does.

**Tests.** `a_new_node_that_is_silent_does_not_pass_for_whole`, `a_new_node_must_have_the_history_that_only_one_of_two_archives_holds`, and `a_node_is_replaced_only_by_one_that_says_that_it_has_as_much`.

**Cost.** The command waits for a dead newcomer until it is interrupted. It says how to go on.
