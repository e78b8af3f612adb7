# W9: a poll that was sent again skipped logs
Status: fixed

**Found by** the clients tester, through HAProxy. A later recorder tester found two more ways with viem, which repeats a failed poll by itself: a poll that it had abandoned at a paused node,
and a page of over 10 MiB, which it drops.

**Cause.** The cursor moved before the reply was written, and whether or not anybody could read it.

**Fix.** [Changes are given back](../filter-cursors.md) unless the reply is written.
- HAProxy's second try names its request, and gets the first try's changes. A first try that comes late takes none.
- A write to a client that has gone succeeds. So if the client has closed its side, the node waits a second for the reset. Refusing such polls would have broken clients that only stop sending.
- A page is at most 8 MiB, and may end within a block.

What is left: a reply that is written to a live connection and then lost, with a client that repeats the poll. The protocol has no acknowledgement, so no node can tell. The manual says not to repeat.

**Tests**, seen to fail first: five in `crates/rpc/tests/api/polls.rs`, and "a poll whose node dies…" in `tests/clients/faults.test.mjs`. The test of a muted keeper expected its filter to end; nothing is taken
now, so it expects every change, and a muted poller ends the filter in a test of its own. The script and the two later ones exit 0.

**Cost.** A second poll of one filter waits until the first one's reply is written, and after 3 s is told to poll again.
