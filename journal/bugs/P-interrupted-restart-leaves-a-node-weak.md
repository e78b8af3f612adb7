# After an interrupted `restart`, its node never counted again
Status: fixed

**Found by** a lead of the operator's tester. With one other member down, every later `restart` and `remove-node` was refused. No release has this bug.

**Cause.** A node says that it is leaving from the start of its trial, and took that back only if the trial failed. If the operator had gone, it neither restarted nor took it back.

**Fix.** It takes it back whenever the request does not end in a restart.

**Test.** `a_node_counts_again_if_its_restart_is_interrupted_during_the_trial`, in `crates/cli/tests/operator/restarts.rs`, failed without the fix.

**Cost.** None. The leader's leaves do not make this flag needless: they end with a change of leader, and the flag begins too late for two commands at once.
