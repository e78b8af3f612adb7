# W: a poll that is read on a closing WebSocket is given again
Status: open

Found by the tester of the last fixes, in 4 of 4 runs. 0.3.0 does not have it. A client sends a payment that waits and a poll, closes the socket, reads the poll's reply, and ends. The next poll repeats the change.

**Cause.** Since [the fix for a closed socket](W9-poll-loses-its-changes.md), the poll is settled only after every other request has ended. The reset that a later reply draws is taken to mean that the poll's was not read.
The fix stays, since a repeat is less harm than the loss that it cured.

**To try.** Wait for a reset from the poll's own write, or end the filter where a later write may have drawn it. No fix has been tried, and there is no test yet.
