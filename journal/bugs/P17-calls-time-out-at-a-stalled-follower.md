# P17: calls time out at a follower that stops learning of blocks
Status: open. No refusal would be true

**Found** in the project's own known issues. A follower turns payments away once it is 2 s behind. Those that it took before then get error 4 at their timeout.

**Cause.** It has forwarded them, and the leader applies them. The follower has no block to answer from.

| Rejected by reasoning | Why |
|---|---|
| Refuse them | They are paid |
| Give error 4 as soon as the node is behind | Those that it would have answered a moment later lose their receipts |
| Turn calls away sooner | It only shortens the 2 s, and refuses payments at every hiccup |
| Have the leader send the verdict | A receipt needs the block, and the node's next read must show it |

The timeouts of 0.5% at twice the capacity were seen on nine machines. They were not reproduced here, and their cause is not known.

**Test**, expected to fail: `a_call_that_a_gateway_takes_as_it_stops_learning_of_blocks_gets_a_verdict`.
