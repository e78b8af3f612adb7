# H: the listeners of ethers and web3.js fall silent when their node stops
Status: open

**Found by** following a tester's lead, with log listeners on WebSockets through HAProxy. After `forewarn restart`, and after a kill, ethers and web3.js missed the next event and their listeners got no error.
viem reported the closed socket, subscribed again, and heard it.

**Cause.** ethers 6 has no handler for a closed socket. web3.js 4 gives up at code 1001, and at others connects again without subscribing again. Over HTTP, ethers polls a filter that has ended for ever.

**Why no node can fix it.** A socket ends with its process, and a new one says nothing of the old one's subscriptions. Code 1012 in place of 1001 was tried with a mock server: web3.js then connects again by itself after 5 s, but does not subscribe,
and no longer emits `disconnect`. With 1001, after a real `forewarn restart`, its next call opens a new socket, and a listener that subscribes again on `disconnect` hears on, directly and through HAProxy.
A poll names nothing but its filter's id, so a filter that is lost cannot be made anew.

**What was done.** [Sockets are no longer closed for a problem that passes](H-balancer-cuts-sockets-of-live-nodes.md), and the manual names the events to watch.

**Test**, expected to fail: "known bug: the WebSocket listeners of ethers and web3.js…" in `tests/clients/faults.test.mjs`.
