# HAProxy gave up when four of nine nodes died together
Status: fixed

**Found by** a recorder tester. Calls got HTTP 503, some for payments that were made.

**Cause.** A dead node stays in the rotation for 1.5 s, and `retries 3` could pick four of them.

**Fix.** A connection is tried 13 times. That was not enough: 7 of 45 calls in flight got 502, because their one second try went to a node that died a moment later. A [second try](../second-tries.md) may now be made six times.
The answers tester found the same with nodes that freeze or are cut off together, and gave the form of the fix.
Taking a node out at its first refused connection was rejected, since that would also end the calls of a node that is stopping cleanly.

**Test:** "HAProxy finds a request a node, though each of the first two…" in `tests/clients/faults.test.mjs`, seen to fail with one second try. Both testers' scripts exit 0.

**Cost.** HAProxy's `maxconn` is 40,000, so it needs about 80,000 open files.
