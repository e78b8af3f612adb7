# H: a call hung for 65 s if its node's machine was reset and came straight back
Status: fixed

**Found by** the tester of the clients' fixes. Through the shipped HAProxy, 2 of 10 calls ended in a bare HTTP 504, for payments that were made.

**Cause.** The request had been acknowledged, so HAProxy sent nothing that could draw a reset. The node was back before three checks failed, so [its connections were not closed](H17-balancer-waits-on-a-dead-node.md).
And HAProxy's own timeout had no text, since its outer pass ends first.

**Fix.** TCP keep-alives to the nodes, each second, as the tester proposed. The reset then brings a second try. The 504 says to send the same bytes.

**Test**, seen to fail first on both counts: "HAProxy probes a node that is silent…" in `tests/clients/faults.test.mjs`. It reads the kernel's timer, since only root can drop a connection unheard. The tester's script does that, and exits 0.

**Cost.** Two small packets a second for each quiet connection to a node.
