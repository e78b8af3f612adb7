# W9: a poll that was sent again skipped logs
Status: fixed

**Found by** the clients tester, through HAProxy. A later recorder tester found two more ways with viem, which repeats a failed poll by itself: a poll that it had abandoned at a paused node,
and a page of over 10 MiB, which it drops.

**Cause.** The cursor moved before the reply was written, and whether or not anybody could read it.

**Fix.** [Changes are given back](../filter-cursors.md) unless the reply [arrives](../acknowledged-replies.md).
- HAProxy's second try names its request, and gets the first try's changes. A first try that comes late takes none.
- A write to a client that has gone succeeds. So the node waits for TCP's acknowledgement. Refusing such polls would have broken clients that only stop sending.
- A page is at most 8 MiB, and may end within a block.

[What is left](W-busy-viem-client-repeats-a-poll.md): a reply that reaches the client's machine or its balancer and is then dropped, with a client that repeats the poll. JSON-RPC has no acknowledgement, and that poll is the same bytes as the next of a client who read the reply, so no node can tell. The manual says not to repeat.

**Tests**, seen to fail first: five in `crates/rpc/tests/api` (`polls`, `deliveries` and `pages`), and "a poll whose node dies…" in `tests/clients/faults.test.mjs`. The test of a muted keeper expected its filter to end; nothing is taken
now, so it expects every change, and a muted poller ends the filter in a test of its own. The script and the two later ones exit 0.

**Cost.** A second poll of one filter waits until the first one's reply is acknowledged, and after 3 s is told to poll again.

## What the filters tester found in the fix
Each of these lost events with no error. The three tests were seen to fail first, and their scripts exit 0.

- **A third try skipped what the second had taken**, since HAProxy names them alike. Now a node gives each a random number, and a filter ends when two of one request reach it. The tester proposed that the newer should replace
  the older. But the one that comes last may be the older, from a frozen node, and would then take changes that nobody reads. The cost is a `filter not found` after two faults in one poll. Test: `a_filter_ends_if_two_later_tries_of_one_poll_reach_it`.
- **A machine that thawed ran an old first try**, after 16 ordinary polls had pushed its second try out of the filter's memory. Second tries now have a list of their own. It too holds 16, so the loss remains possible if 16 more polls
  of that filter are retried during the freeze. Test: `a_first_try_takes_nothing_however_many_polls_late_it_comes`.
- **A poll on a WebSocket that was closed properly took its changes.** Only a broken socket made the node wait for a reset; now a closing frame does too. Test: `a_poll_whose_client_has_closed_its_websocket_and_gone_takes_nothing`.

## Through HAProxy, a poll whose client had gone took its changes
HAProxy did not pass the client's close on, so the node wrote to a live connection. viem, with a timeout shorter than a node's pause, repeated the poll and missed 15 of 15 events.

`option abortonclose` cures that, but also ends the requests of clients that only shut their sending side, payments among them. Now it holds only for a body that names `eth_getFilterChanges`. Setting it on that
backend alone did nothing: HAProxy 2.6 needs it in the defaults, so the other backend turns it off. The cost is that such a client's poll [gets HTTP 400](P-half-closed-polls.md), and takes nothing.

Tests: four named "through HAProxy, …" in `tests/clients/faults.test.mjs`. The two of a gone HTTP client were seen to fail first; the others hold what already worked.

## A race with `connection: close`
`a_poll_whose_client_has_gone_takes_nothing_and_one_that_only_sends_no_more_does` failed once in CI, and 69 times in 1,500 on an overloaded machine. `strace` showed the reply written before the end of the input was read:
a short read had told the runtime that the socket was empty, and the poll ended before its next look. The node no longer depends on what it has read. The test is unchanged, and then failed in none of 1,500 runs.
`a_poll_takes_nothing_if_its_client_has_gone_after_sending_more` showed the same loss every time.
