# P: a poll whose client had shut only its sending side got no reply
Status: partly fixed

**Found by** comparing the manual with 0.3.0's, which promised such a client its reply. [The fixes for a poll whose client has gone](W9-poll-loses-its-changes.md) had made two exceptions. In both the poll takes nothing.

**Cause.** A client that has gone and one that sends no more look alike until bytes are written to them. A proxy acknowledges the first bytes for either.

## On a WebSocket: the reply comes, and the filter ends
The node withheld the reply. Now it first pings for 1 s. If the client has gone, each ping carries its reset back through one more proxy, and the changes come with the next poll. Otherwise the reply is written, and the filter ends.

At first the filter went on. The tester of the fixes then lost 15 events of 15, with a client that closed and left the network: behind a proxy it looks like one that reads on.

**Tests**, seen to fail first: `deliveries::a_poll_on_a_websocket_whose_client_only_sends_no_more_…` in `crates/rpc/tests/api`, and "through HAProxy, a WebSocket that only sends no more…" in `tests/clients/faults.test.mjs`.
The test there of a WebSocket client that has gone is unchanged.

The filter cannot safely go on. Neither client can send a pong, and a proxy acknowledges for both, so the node sees the same packets. To move the cursor loses the first one's changes, and to leave it repeats the second's.
Going on for direct clients alone was rejected by reasoning: many proxies add no header, and would bring the silent loss back. An expected failure that wanted it to go on was deleted, since the test above requires the opposite of the same steps.

**Cost.** Such a reply comes 1 s late, and is its filter's last.

## Over HTTP, through HAProxy: open
HAProxy answers 400. Directly, a node gives the reply. In HTTP mode HAProxy 2.6 does one of two things at the end of a client's input, and tells the node nothing else.

| Option | Result |
|---|---|
| `abortonclose`, as shipped | It ends the request. Nothing is lost, and this bug remains |
| Without it | The node hears nothing, so a poll whose client has gone loses its changes. viem missed 15 of 15 events so |
| Without it, and the node first writes spaces, as it pings on a WebSocket | It cannot tell which polls need that, so all would wait 1 s. A client that left near the end would still lose changes, and a reply that has begun cannot be tried again. Reasoned |
| TCP mode, which passes the end on | No second tries, which payments need. The mode is chosen for a whole connection, at its first request. Reasoned |

An error for a rare client is better than silent loss for a common one. No tested library shuts its sending side.

**Test**, expected to fail: "known bug: through HAProxy, a poll over HTTP whose client only sends no more…" in `tests/clients/faults.test.mjs`.
