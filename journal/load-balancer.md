# Behaving like one node behind a load balancer

**Problem.** Clients reach a different follower with each call, and followers lag by different amounts. Users of similar
ledgers report old nonces, old balances after a receipt, and "block not found" for a mined transaction. An idle chain makes
one case permanent (reasoned): a client that got a null receipt from a lagging node waits for a next block that never comes.

## `latest` asks the leader

At 20,000 payments a second on nine nodes (a busy machine), we read one follower's head and at once asked the next follower,
1,500 times each way:

| The second follower answers | Went back in time | Median, p99 |
|---|---|---|
| From its own head | 70 (4.7%) | 1.6, 18 ms |
| **After catching up with the leader** | 0 | 10.9, 70 ms |

At 5,000 a second on five nodes neither ever went back (0.7 and 2.5 ms), which nearly persuaded us that the wait was not worth
having. The fault appears only under load, which is when an app's developer is least able to find it. On an idle cluster the
question costs 0.3-0.6 ms.

The plan had been to ask only for `pending`. But unmodified tools estimate and call at `latest` straight after a receipt, and
cannot be made to name a block. So `latest`, and "no such hash", catch up too, for at most 250 ms, and not at all once the
leader has stopped answering: a cut-off follower answered its first read in 253 ms and the next in 2. `pending` fails instead,
since an old nonce is worse than none. A read by number never asks, and `latest_wait = "0s"` restores the first row.

Reads share one question, but never one already in flight, and a busy node asks at most once a millisecond.

## The leader proves that it leads

At first the leader named the last block that it had cut, once that was applied. An idle one answered at once, so a leader that
was cut off or paused could name an old head. We paused the leader, paid through its successor and queued a read at the old one:
0 of 12 were stale on resuming, which is why it was left open for a while. The simulation finds it readily, with
`Bug::ConfirmWithoutReadIndex`. A busy leader had the hole too (reasoned): its last block's acknowledgements may predate the question.

| Proof | Verdict |
|---|---|
| A blank entry, as refusals use | A polled idle chain would grow for ever, and each poll would cost nine fsyncs |
| A lease | Trusts clocks, and a pause is the very fault in question |
| The next heartbeat | Up to 50 ms on every idle read |
| A roll call for each batch of questions | Sixteen messages a round, thousands of rounds a second under polling |
| **The next entry's commit, or a roll call when the log is quiet** | Nothing is logged, and a busy log pays little |

Only the last was built; the others were reasoned. A recovering node does not answer the roll, since it may have forgotten a later
term. Questions were gathered twice, in the API and in the gateway. The API's gathering stayed, because it also knows when to
stop waiting. It no longer asks afresh after 500 ms, which could never have heard a leader that was always that slow.

## Filters

| Option | Verdict |
|---|---|
| Each node keeps its own, as geth does | "filter not found" on seven polls in eight |
| The id encodes the filter, and each node keeps a cursor | Every log is delivered once per node |
| Cursors on the leader | Load on the one node that cannot be scaled, and all are lost at a failover |
| **The id names the node that made it; the others relay over the peer links** | Each change once. A filter dies with its node, with the error that makes clients recreate it |

Only the last was built; the others were reasoned. The same relay lets the status page show every node through any one.

**A relayed poll could lose changes.** The owner moved its cursor, its answer was lost or late, and the relaying node said
`filter not found` of a filter that lived on. A client that polled again skipped those blocks, as a test with a muted owner showed.

| Option | Verdict |
|---|---|
| Uninstall the filter after a timeout | That message can be lost too, or overtaken by the next poll |
| Move the cursor only when the relaying node says so | If that is lost, changes come twice |
| **The relaying node confirms, and the next poll waits for that; after 5 s without it the filter ends** | No gap and no repeat. One more message for a poll with changes, which the client does not wait for |

Only the last was built.

## The manual's code, through HAProxy

The tests take their code from the manual's pages, so the two cannot drift. We expected error 4 to end the first example's ten receipts for one payment. It does
not: viem 2.58 takes any error 4 from its sync call for EIP-7966's timeout, and fetches the receipt. So only the nonce manager protects that example, and a test of
the promise itself must send raw bytes. A code of its own for a duplicate would show through viem, but "after error 4, never sign again" would no longer be the whole rule.

For many payments we sign first and send the stored bytes. A nonce manager was not built on: viem's is reset by any error, while later nonces are still in flight.
