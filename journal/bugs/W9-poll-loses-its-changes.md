# W9: a poll that was sent again skipped logs
Status: partly fixed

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

## What the filters tester found in the fix
Each of these lost events with no error. The three tests in `polls.rs` were seen to fail first, and their scripts exit 0.

- **A third try skipped what the second had taken**, since HAProxy names them alike. Now a node gives each a random number, and a filter ends when two of one request reach it. The tester proposed that the newer should replace
  the older. But the one that comes last may be the older, from a frozen node, and would then take changes that nobody reads. The cost is a `filter not found` after two faults in one poll. Test: `a_filter_ends_if_two_later_tries_of_one_poll_reach_it`.
- **A machine that thawed ran an old first try**, after 16 ordinary polls had pushed its second try out of the filter's memory. Second tries now have a list of their own. It too holds 16, so the loss remains possible if 16 more polls
  of that filter are retried during the freeze. Test: `a_first_try_takes_nothing_however_many_polls_late_it_comes`.
- **A poll on a WebSocket that was closed properly took its changes.** Only a broken socket made the node wait for a reset; now a closing frame does too. Test: `a_poll_whose_client_has_closed_its_websocket_and_gone_takes_nothing`.

**Open: through HAProxy, a poll whose client has gone takes its changes.** HAProxy does not pass the client's close on, so the node writes to a live connection. viem, with a timeout shorter than a node's pause, repeated the poll
and missed 15 of 15 events. `option abortonclose` cured that in the tester's run, but it also ends the requests of clients that only shut their sending side, payments among them, so it is not set. The manual states the loss.
Expected-to-fail test: "known bug: through HAProxy, a poll whose client has gone takes the changes" in `tests/clients/faults.test.mjs`.

**A race is left.** `a_poll_whose_client_has_gone_takes_nothing_and_one_that_only_sends_no_more_does` failed once in CI, and once in 340 runs under load, both times for a request with `connection: close`.
The poll took its changes although its client had gone. The likely cause, not shown, is that the reply is written before the end of the input is read. The test is unchanged, and no fix has been tried.
