# W17: a poll that was aborted during its reply lost its changes in silence
Status: fixed

**Found by** the triage of the known issues, where it was [what a fix had left](W-reset-passes-for-a-receipt.md).

**Cause.** A prompt reset stood for the acknowledgement, because balancers close so. A client that aborts before the reply reaches it sends the same packet.
The earlier argument looked only at the packets. The request differs: a proxy names itself in a header.

**Fix.** A reset settles a poll only if its HTTP request has `Forewarn-Request`, `Forwarded`, `Via`, `X-Forwarded-For` or `X-Real-IP`. Otherwise the filter ends, and the next poll says so.
On a WebSocket it never does, since a proxy resets a tunnel only when its client has gone.

| Rejected by reasoning | Why |
|---|---|
| Give the changes again | A client that did read them would hear each twice, with no error |
| Believe no reset | Filters would end behind the shipped balancer, with no fault |

**What no node can see.** A proxy acknowledges a reply for its client. If the client aborts after that, the node has had the same packets as for a client that read it. The manual says to fetch the gap after a poll with no answer.

**Tests** in `crates/rpc/tests/api/deliveries.rs`: `a_poll_loses_nothing_if_its_client_aborts_while_the_reply_is_on_its_way`, seen to fail first. The test of a reset after a reply that was read
now sends each proxy's header in turn, and another shows that without one nothing is repeated.

**Cost.** Filters may end behind a proxy that adds no header and closes by reset. Each request's headers are searched for five more names.

**The rest, as two executions.** In both, the node writes a reply, the proxy reads and acknowledges all of it, and the next poll comes with only the filter's id. In one the client read the reply, and in the other it had aborted.
The node has the same bytes at the same times. Giving the changes again repeats them in the first, and ending the filter ends every filter behind a proxy. Only a cursor in the request could differ, and `eth_getFilterChanges` has none.
