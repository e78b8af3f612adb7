# W: a poll that is read on a closing WebSocket is given again
Status: fixed

Found by the tester of the last fixes, in 4 of 4 runs. 0.3.0 does not have it. A client sends a payment that waits and a poll, closes the socket, reads the poll's reply, and ends. The next poll repeats the change.

**Cause.** Since [the fix for a closed socket](W9-poll-loses-its-changes.md), the poll was settled only after every other request has ended. The reset that a later reply draws was taken to mean that the poll's was not read.

**Fix.** Each reply is settled by [its own acknowledgement](../acknowledged-replies.md), whatever follows it.

**Test**, seen to fail first: `deliveries::a_poll_that_is_read_on_a_closing_websocket_is_not_given_again` in `crates/rpc/tests/api`.
