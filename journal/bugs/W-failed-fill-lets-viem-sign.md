# A fill that failed for lack of funds, in a batch or under `fallback` let viem sign equal payments
Status: fixed, as far as a node can

**Found by** the tester of clients' records, in three ways. In each, viem prepared equal payments by itself and gave every caller the one receipt.

| How it showed | Cause |
|---|---|
| With no fault, a payer that was topped up as it paid got 495 successes for 104 payments | [The last fix](W-timed-out-fill-lets-viem-sign.md) let a payment's own failure keep its code. But that holds for one state, and viem's own estimate ran on a later one. A rise of the base fee did the same |
| Through a balancer with no leader, a batch of ten fills gave ten successes for one payment | The batch had HTTP 503, from which viem reads only a single error |
| With the last node of a `fallback` down, ten successes for one to five payments | `fallback` goes by the words `execution reverted`, so it went on, and ended with `fetch failed` |

**Fix.** There is no list any more. Every error of a fill becomes code 3 where the reply is written, so no path passes it by. That also covers a missing role, bad arguments and a batch that is too long.
The message has the words that stop `fallback`, unless the node serves nothing.

A request with a fill has HTTP 503 only if viem would still read code 3 from it. A batch of fills alone gets one error for all. A mixed batch gets HTTP 200, since one error with code 3 would tell its `eth_call`s that they had reverted.
So does a second try, whose 503 the shipped balancer replaces with text. That way was found by reading.

A sound payment would then have failed at a rise of the base fee, since a fill priced by the head and estimated by the next block. It now pays the higher of the two.

**Where no node can help.** viem signs by itself whenever the last error that it sees is not a node's answer to the fill: nothing answered, or the node refused the request before it read the body.
Under `fallback`, a node that serves nothing could stop viem with the same words, but then no payment would get past it to a sound node. It refuses viem's own reads too, so harm needs the last node down and an outage that ends between the fill and those reads.
The manual's examples sign with random signatures, which need no fill.

**Tests**, seen to fail first: the three in `crates/rpc/tests/api/fill_errors.rs`, and in `tests/clients/retries.test.mjs`, "viem signs nothing for a payer whose funds come just after its fills" and "viem's fallback shows a refused fill…".
"the manual's first example makes ten payments, though none of its fills is answered" holds the safe way. Tests that pinned the other codes were replaced. Another fixer checked that the new ones are as strict.

**Cost.**
- viem names every failed fill `ExecutionRevertedError`, where a lack of funds was `InsufficientFundsError`. It looks for code 3 first, so no answer gives both. The words are in `details`.
- A client with only the role `read` cannot prepare a payment with viem, nor estimate for a local account without `prepare: false`. Nor can viem prepare one with no account.
- `fallback` stops at a busy node. A mixed batch or a second try with a fill is not passed to another node, so its calls fail at one that is recovering.
