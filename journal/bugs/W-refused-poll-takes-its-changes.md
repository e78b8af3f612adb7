# A poll that was refused after its wait had taken its changes
Status: fixed

**Found by** a tester of clients, by reading. A client lost the role `read` while its poll waited for the node to catch up. The poll got error 4100, and once the role was back, the next poll lacked those changes.

**Cause.** A read's right is checked again after it has run. A poll had moved its cursor by then, and the error's delivery counted as that of the changes. So did a filter's first `eth_getFilterLogs`.

**Fix.** Those two calls check once the last block of their answer is fixed, before they take the changes, and are not refused afterwards.

**Test:** `a_poll_that_is_refused_after_its_wait_takes_no_changes`, which failed first.

**Cost.** None.
