# H18: the pile of a short cut shuts newcomers out, and an HTTP bank fills its connections

Status: partly fixed

**Found** in the project's own measurements: [returns](../returns.md) and [parking](../parking.md#left).

## The pile: fixed

On a made-up clock, gateways return with 8,000 payments to a leader that can do 2,000 a second, and assumes 13,000. No newcomer was served within a second for 2.98 s.

**Cause.** The credit that lets a hiccup refuse nothing is reckoned in the capacity of calm times, which no queue has tested. So the pile is admitted as 0.4 s of work, and is three seconds' worth.
Newcomers were refused until it had drained.

**Fix.** Once senders with nothing waiting have been refused for 0.5 s, the queued payments leave the backlog, and keep two thirds of the preparers. Newcomers are admitted to the rest, by the usual rule.
In the test they are served again after about 0.7 s, each within 170 ms.

A burst makes the same pile on real nodes. These are one run each, of development builds on a busy machine: `bench --nodes 5 --workload heavy --wallets 80000 --size 200MB --disk gp3 --warming self --rate 500 --warm-up 3
--seconds 1 --timeout 30 --then heavy:50000`, with six more phases of `heavy:1000`. The leader can do 9,000 a second.

| | Refused, of the 1,000 in each second after the burst | p99 of the burst's receipts |
|---|---|---|
| Before | All, all, all, 378, none | 3.7 s |
| After | 299, and then none. Their p99 was about 50 ms | 4.0 s |

| Rejected by reasoning | Why |
|---|---|
| Trim the pile once the true capacity shows | Refusals must come within 100 ms, and these would come after half a second |
| Serve the pile only from spare capacity | Under overload none of it would be served, and all would be refused after 8 s |

**Test.** `the_pile_of_a_short_cut_shuts_newcomers_out_for_at_most_a_second` in `pipeline/tests/pipeline/overload.rs` failed before the fix. It now also requires that nothing admitted is refused later.

A pile also ends the standstill that the simulation plants as `QueueWithdrawn`, so no seed caught that any more. Its test now has rounds that come too fast for a pile to form between them.

**Cost.** A pile drains up to half as slowly again, so the end of one of over 5 s is refused as overdue. A sender with an earlier nonce in the pile still waits for that.

## The bank: open

It fills all its connections with calls that wait for a nonce that it then cannot send. They are refused after 5 s, as the manual says.

**No rule for refusing can mend that.** Let a bank make R payments a second over C connections, and send a failed one again after D seconds, where C is less than R times D. While it waits to send nonce k, later nonces fill every
connection, and none can succeed before k. So k comes only if the node fails one of them, which is then the missing nonce for D seconds, and so on for ever.
The one way out is to keep a transaction whose call has failed, and apply it later. That is a pool, and error 6 would no longer mean that nothing changed.

A bank catches up if it has more connections than that, uses a WebSocket, or does what error 6 says and sends the missing nonce at once. `a_bank_that_sends_a_missing_nonce_at_once_catches_up_over_few_connections` shows the last.

**Test**, expected to fail: `a_bank_whose_connections_fill_at_a_gap_catches_up` in `pipeline/tests/pipeline/holds.rs`. It models the bank at a tenth of its size, with no HTTP: 100 payments a second, of which the first is lost.
With 228 connections, 3,719 of 6,000 have no receipt after a minute. With 500 it catches up. The scenario `bank` has [a run for it](T5-scenarios-eased.md).
