# W2: viem gave ten receipts for ten equal payments, of which one was made
Status: fixed where a node can tell; the design orders the rest

**Found by** the tester of known bugs; the manual had admitted it.

**How it showed.** Ten equal `sendTransactionSync` calls at once signed equal bytes. The node told nine that they were duplicates, and viem answers any error 4 by fetching the receipt.

**Cause.** Fees are fixed, so nothing made two equal payments differ. The tester's trial showed that another error code breaks honest retries.

**Fix.** The node serves `eth_fillTransaction`, which viem asks first, and no two answers are alike. One payment is then made, and nine get `nonce too low`.
- It adds up to 2^24 wei to the fee cap, which is not charged. `eth_estimateGas` stays exact.
- It adds up to 2^16 to the gas limit instead if the caller fixed the price, the type has only one price, or gas is free. On a free chain a cap would need ether that the payer may lack.
- Either stays within half of what the payer has to spare and of `fee_gwei_max`.
- The difference is a counter, with a residue for each node, not a random number: ten random gas limits would collide once in 1,500 times.

It cannot help a caller who fixes both gas and fees, or has nothing to spare, or whose fill fails so that viem falls back on its old way. The manual says so, and its example signs with random signatures.

**Tests**, seen to fail first: four viem tests in `tests/clients/retries.test.mjs`, one on a free-gas chain, and `fill` in `crates/rpc/tests/api`. The script exits 0.

**Cost.** viem's payments have a higher cap or gas limit than before, and pay the same.

## What the filters tester found in the fix
**The raised cap got funded payments refused**, with no fault, which 0.3.0 did not do. viem's nonce manager sent ten payments at once, and each was filled in as if it had the whole balance to itself.
At a base fee of 1,000 wei the cap was up to 16,000 times the fee, and the last payment could not cover it. Now a payment whose nonce is ahead gets limits of at most twice its fee.
Varying nothing there would have given false receipts to two processes that share a key. A payer who is left with less than that margin can still be refused, and the manual says so.
Test, seen to fail first: `fill::a_payment_that_follows_others_on_their_way_needs_at_most_twice_its_fee`.

**Ten receipts still came with `type: "legacy"` and a given gas**, since neither limit was free. Now the price differs there, by under 1,024 wei and never to double. That is charged.
Tests: `fill::with_one_price_and_a_given_gas_the_price_differs_a_little`, seen to fail first, and a fifth viem test.

Both scripts exit 0. The manual did not in fact say that a failed fill brings equal bytes back; now it does.

## Two more ways to equal bytes
**A node's one counter came round again.** With a given gas and one price it had 62 prices at 1,000 wei, and 64 at any higher base fee. Other payers' fills moved it too, so on a busy node two equal payments met once in 62 times.
Now it counts for each payment, goes on to the other nodes' numbers once its own are used, and may add a thousandth of a higher price.

**The tip was never varied.** So a caller who gave the gas and only the cap, or had nothing to spare, signed equal bytes. A tip needs no funds beyond the cap, so it now differs where the limits have under 256 values.

Tests, seen to fail first: `fill::equal_payments_differ_whatever_is_filled_in_between_…`, and the viem test "with gas and the fee cap fixed". The cost is that such a payment is charged up to 16 wei more for each gas.

## What was left, and why no fix was seen
The cases were: every field is given, the fill fails, the payer can afford only one set of terms, or the numbers run out. In each, the node gets the same bytes twice.
That is also all that it gets when a proxy or viem's `fallback` sends one payment again, so both must have one answer.

| The repeat's answer | Two equal payments | One payment, sent again |
|---|---|---|
| Success | Two receipts, from every library | Right |
| Error 4, as now | Two receipts from viem's `sendTransactionSync`; an error elsewhere | Right |
| Any other error | Right | It means that nothing has changed, so the caller pays twice |

The last is worse, and the tester's trial showed it. So equal bytes are one payment, and the manual says so.

## No transaction is filled in twice
That argument looked only at the send. viem asks for a fill even when gas and fees are given, and a resend of signed bytes asks for none. So the two can be told apart a step earlier.
Now [a fill is claimed from the cluster](../claimed-fills.md), an equal one waits for the next nonce, and a node's own failure has the one code after which viem does not go on alone.

**Tests**, seen to fail first: `equals` in `crates/rpc/tests/api`, and the viem tests with fixed fees and with free gas in `tests/clients/retries.test.mjs`.
`faults.test.mjs` has viem beside a recovering node, and while the leader dies. The old expected failure waited for two sends, so it would have hung; its barrier now also opens when a payment fails.

**What is left** is in [the manual](../../docs/api.md#equal-payments). If viem asks for no fill, or reaches no node with it, the node does get only the same bytes twice, and the table above holds.
Claims [outlast a restart](../claimed-fills.md#claims-outlast-a-restart), and [a node that has lost them waits](../claimed-fills.md#a-node-that-has-forgotten-waits).

The other rest is a payment that copies the gas and fees which were filled in for an equal one. No node can tell these apart:

| The node gets | One payment | Two payments |
|---|---|---|
| A fill with no gas | viem's `estimateGas` | The first is prepared |
| A fill with that gas | It is prepared | The second is prepared |
| The signed bytes | It is sent | The first is sent |
| The same bytes | A proxy sends it again | The second is sent |

Refusing the second fill [was tried](P-estimate-uses-up-its-payment.md), and failed payments that estimate first. For the last row, the table above holds.

## The design orders the rest
In each remaining case one call succeeds, and the design says of the others: "The others get error 4, marked as a duplicate, with the hash: fetch the receipt, and do not send again."
viem's `sendTransactionSync` does just that. By its source it does so for any error 4, whatever the message, and with no hash in `data` it computes one. So no answer that the design allows stops it.

The ten receipts have one hash. The manual's `withId` keeps such payments apart with no fill, as "viem asks for no fill if it is given every field, …" shows.
