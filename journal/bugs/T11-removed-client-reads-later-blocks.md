# A removed client's waiting read showed blocks from after its removal
Status: fixed

**Found by** the fixer of the fault run, a model, while it wrote the check `ended-keys-stay-ended`. It came from reading, and a test of the API then showed it. No fault run had met it.

**How it showed.** A node is behind, and has not applied `remove-client`. The client asks it for `pending`, `latest` or a block that it lacks. The read waits for the node to catch up, and then answers from the newest block. The manual allows such a node only the blocks that it already has. A role that was taken away, and the closing of a cluster, had the same gap.

**Cause.** The key and its roles were checked when the call began, and the wait came after that.

**Fix.** Each call but a payment is checked again when its answer is ready, against the state that the node then has. A client whose roles have changed is judged by the new ones, so a read that it may still make does not fail.

**Test.** `a_read_that_waits_for_its_node_to_catch_up_heeds_the_orders_that_it_applies_meanwhile`, in `crates/rpc/tests/api/clients.rs`. It failed without the fix. Its first version did not, since the test's cluster gives orders to a node that is held back too.

**Cost.** One more look at the roll for each read: a read lock and two reference counts. It was not timed.
