# W: any reset of a connection gave up its poll's changes
Status: partly fixed

**Found by** the tester of the clients' fixes. A client that was killed part-way through a large reply lost 400 changes of 400, and one whose machine had left the network and come back lost 20 of 20. The next poll said `[]`.

**Cause.** [A reset stood for the acknowledgement](../acknowledged-replies.md), since balancers close that way. It did so however much was unsent, and however late it came.

**Fix.** If part of the reply never left the node, the changes come with the next poll. A reset after more silence than a delayed acknowledgement explains, 0.5 s, ends the filter.

**What is left.** A client that aborts while a whole reply is on its way sends the same reset as a balancer that has read it, and the kernel drops the reset's acknowledgement number. Ending the filter there would end filters behind
every such balancer with no fault. That client has had no answer to its poll, after which the manual says to fetch the gap.
Holding back the reply's last byte until the rest is acknowledged only moves the same doubt to that byte. Whatever is sent last, a reset may stand for it or against it.

**Tests** in `crates/rpc/tests/api`, seen to fail first: `deliveries::a_poll_takes_nothing_if_its_client_is_killed_…` and `deliveries::a_filter_ends_if_a_reset_comes_long_after_…`.
Where there is no proxy, that is since [an error](W17-aborted-poll-loses-its-changes.md).

**Cost.** One system call when a connection dies under a poll.
