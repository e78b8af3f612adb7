# One wrong peer failed the reads of sound nodes without sums, and was never repaired
Status: fixed

**Found by** a tester, as a lead, and then reproduced. In a trimmed cluster with no sums, one store had invented balances. A sound node gave errors for them, even after a scan had matched its store with the root.

**Cause.** Any answer that differed ended the poll, even a bare one. And the peer never heard that it differed, so only a read of its own could begin its repair.

**Fix.** A bare answer that differs no longer ends a poll. One that rests on two records decides it. A majority outvotes it only for a store that has matched the root, so stores that are wrong alike gain nothing.
Once the value is confirmed, each peer that gave another is told, and scans its store. That is a new message, so it waits for cluster version 6.

Having that peer confirm the key with its own peers was rejected by reasoning: it would tell each of them that they differ, and so on for ever.

**Test**, seen to fail first: `one_wrong_peer_fails_no_read_of_a_sound_node_without_sums_and_is_repaired`.

**Cost.** A read that is disputed, and then fails, waits up to a second for a peer that is down.
