# L16: `clear-halt` passed over a member at another block
Status: fixed

Found by the tester of the known issues. A node with a wrong store made a wrong block, and was killed and started while cut off. `clear-halt`
exited 0 without naming it. It rejoined, served a balance that the chain never gave, and as leader gave that to the others.

**Cause.** `agreed_scan` compared only scans of the same block, and only mentioned a node that made none. A member that was down was passed
over in the same way.

**Fix.** Every member by the leader's list must be at the leader's head, and scan to the same state. The operator may excuse one with
`--emptied`, as their word that its data is gone. A node that is so named and still answers with another state is refused all the same.
A scan by each returning node was considered. It needs a record on each node of which halt its store was checked for, and must keep the node
from serving and leading meanwhile. It would make `--emptied` needless, and is the next step if that word proves too easy to give.

**The lead on block 2^64-1** was true. Both parts of a halt only rise, so a peer's halt for that block, once cleared, or its word that it was
cleared, ended all halts for good. A halt for a block over 65,536 past a node's head now waits until the node is near it.

**Tests.** `operator/halts.rs` failed on 0.3.0. `a_halt_or_a_clearing_for_a_block_that_is_never_reached_hides_no_later_one` in the audit's
`rotation.rs` failed without the bound. `a_halt_is_not_cleared_while_a_node_with_another_state_runs` now gives `--emptied` for the node that it
stops. `clear-halt-ignores-node-at-another-block` and its control exit 0.

**Cost.** With a member down, clearing a halt takes one more flag.
