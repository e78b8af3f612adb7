# Payments that were signed for a drill are valid on the live ledger

**Open.** The tester who followed the manual found it. One fix was tried, and failed.

## No default can fix it

1. A signature names only the chain id. The live ledger knows nothing of a copy, and gets the same bytes as for a real payment. So no check there can help.
2. A cluster that is restored after a disaster must take what its clients have signed for the old one: their lost payments, and all that they sign with the id in their settings.
3. `restore` has the same backup and flags for a drill, and a live ledger that is out of its reach looks like one that is gone. So it makes the same cluster.

Only the operator can say that it is a drill, and the copy must then have another chain id.

## The attempt: another id in the copy's genesis

No block's hash covers the chain id, so this is the one small change that keeps them. Five real nodes made a payment and a backup. In the restored folders the genesis record's id was changed from 1337 to 1338, with its digest and `cluster.genesis`. The control left them alone.

| On the copy | Id changed | Control |
|---|---|---|
| The old payment's block | Has its hash | The same |
| A new payment | Is made, and the live ledger refuses it | Is made on both |
| `verify` and `backup` | Pass | Pass |
| `replay` | **Fails** at the old payment: `invalid chain id for signer` | Passes |
| The old payment's trace | **That error** | Right |
| The old payment, sent again, or its `forewarn_transactionStatus` | **That error**, which is a final refusal of a payment that was made | Its receipt, and `applied` |

So it trades this bug for a wrong answer, and the copy no longer shows that the backup replays, which is what a drill is for.

## What a whole fix takes

The id must go by block, as one of the `Rules` that a block names. The EVM already takes its id from those. But that is a new form of block and of the cluster's state, and a new flag.
The gateways, the leader, the checks, the audit and the API all read the genesis's id, and each would need the right one: the old for repeats and statuses, the block's for checks, and the new for payments. A system transaction's sender depends on the id too. A mistake in a check withdraws sound blocks.
It would still leave permits of tokens that keep their domain from their deployment, and EIP-7702 authorizations for any chain. That is a feature, and was not built.

Two others were rejected by reasoning:

| Fix | Why not |
|---|---|
| The copy takes only fees below the live base fee | Gas may be free, and clients choose their own caps |
| The copy takes no payments until the operator says that it is the ledger | What it refuses is valid on the live ledger all the same |

So a drill must sign with keys that have no funds or rights on the live ledger.

**Test:** `a_payment_that_was_signed_for_a_drill_is_refused_by_the_live_ledger`, which is expected to fail.
