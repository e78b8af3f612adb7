# W: a busy viem client times out on a poll's reply, repeats the poll, and loses its events
Status: open

**Found by** the fourth clients tester. The client's event loop was held for 0.3 s at a time, so it took over viem's 10 s to read a reply of 5 MB that its machine had acknowledged. viem polled again by itself, and reported no error.

**Cause.** [A poll's changes are given up](W9-poll-loses-its-changes.md) once the client's machine has the whole reply. JSON-RPC has no acknowledgement of its own.

**Why no node can fix it.** viem gives each try a new JSON-RPC id and no header. So the repeat is the same bytes as the next poll of a client that read the reply, and must get other changes.

| Rejected by reasoning | Why |
|---|---|
| Give the changes again, or end the filter, if the connection closes after the reply | Clients that have read it close too, and a balancer shows the node neither |
| Smaller pages | A client that is busy for 10 s loses a page of any size, and listeners that [already fall behind](W-batch-of-polls-is-dropped.md) would do so sooner |

With `retryCount: 0`, as the manual advises, the caller gets an error and can fetch the gap.

**Test.** "a busy viem client that times out on a poll's reply loses its events, or with no retries is told" in `tests/clients/viem.test.mjs`. It keeps a whole reply from viem until the timeout, so no node could change its result.
It is therefore no expected failure, and holds the manual's warning and advice to what viem does.
