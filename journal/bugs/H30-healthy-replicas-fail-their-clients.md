# H30: a replica passed `/health`, and failed its clients
Status: fixed

| Case | Found by | Cause | Fix |
|---|---|---|---|
| It refused payments for half a second when `remove-node` removed its source | The tester who wrote the recorder | A source had its own rule for being fit, which knew nothing of that drain | `Status::problem` is the one rule, for `/health` and for a source. Only a halt and missing history do not count against a source |
| It stayed on a source with a slow link, fell 30 s behind, and refused every payment | The same tester | That rule knew no lateness, and the replica compared itself only with its source's head | The same. A heartbeat names the block that is known to be committed, and an unfit source vouches for none. So a replica with no better source fails `/health` too |
| While one client had 80,000 payments waiting there, most of another's were refused | The stress tester | The source refused whoever came after 65,536 calls, before the gateway's fair rule applied | That limit is now in bytes, and above what a gateway holds |
| Of 400 payments of 120 KB at once it refused half | The stress tester, seen once | A full outbox refused whoever came next | A call waits 1.5 s for room. Batches and large calls leave room for single ones |
| It sent a payment again 2 s after its source was paused, where the manual says 0.6 s | The stress tester, seen once | An old session kept its calls until it timed out | A call to a silent source also goes to the next, and both answers are awaited |

**Rejected.** Ending the silent session at 0.6 s is simpler. But a source that then wakes has no call to give the success to, so each pause of under 2 s would have given `undated`.

**Tests.** `crates/cli/tests/replicas/sources.rs`, and the unit tests of `source/fitness.rs` and `uplink/payments.rs` in `crates/replica`. The former failed without the fix, but for the one below.
Two of them at first passed without it, and were sharpened: one payer missed the half second of refusals, and one sender may have only 16,384 calls waiting. That test can still pass on the old code on a very busy machine, where the first calls time out too soon. The unit tests are of new functions, and were not run on the old code.

**Refuted.** A replica that was down while every node that it knew left does find a source, since followers call each listed replica. `a_replica_that_was_down_while_every_node_left_follows_their_successors` passes with no change.

**Cost.** One allocation more for each payment at a replica, and a semaphore at its source. Replicas leave a source that is 2 s late, and fail `/health` if all are.
