# W25: a refused payment is not filled in again for 10 s
Status: open. The fix that was left has been tried, and failed

**Found by** the tester of [claimed fills](../claimed-fills.md). viem's payment with fixed gas and fees is refused for a lack of funds. Prepared again once the funds are there, it gets `not filled in`, which viem shows as a revert.

**Cause.** The first fill's claim still stands, and [there are no other terms to give](P-estimate-uses-up-its-payment.md).

**Tried:** a node that refuses a payment as invalid works out its claim from the signed bytes, and frees that on every node. On five real nodes, caller A filled in a payment, sent it and was refused. The payer got funds. Caller B asked for an equal payment, and sent it if it could. 3 s later A sent its bytes again, which the manual calls always safe.

| Claims | B's fill | Successes | Payments made |
|---|---|---|---|
| Kept | `not filled in` | 1 | 1 |
| Freed | A's bytes | 2 | 1 |

So the change turns a refusal into a false success, and was dropped. A claim is safe to free only if its bytes can never be applied, and then nobody needs them filled in again.
Refusing to fill in what the payer cannot yet afford was rejected by reasoning: it breaks programs that sign first and fund afterwards.

**Test**, expected to fail: `a_payment_that_was_refused_is_filled_in_again`.

## No answer to the second fill is safe
A node gets the same requests from one caller who tries again as from two callers, of whom the first will resend. So each answer has to suit both.

| Answer | Why not |
|---|---|
| The same bytes | Two successes for one payment, as above |
| The next nonce | It waits for ever behind the refused one |
| An id in the access list | viem takes only the nonce, the gas and the fees from a fill |
| A gas limit or a fee cap that differs a little from the caller's | viem would sign it, but the caller gave those terms, and is not told. Nor has a payer with exact funds at the base fee any room |

The last three were reasoned, from viem's source.
