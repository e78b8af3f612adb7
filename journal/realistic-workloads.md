# Workloads that the ledger was not tuned for

**Problem.** Every figure for 0.1.0 came from contracts written beside the pipeline, and from senders that wait for each receipt. On other
contracts, measured on nine machines, four kinds of traffic in six missed 20,000 a second, and a bulk payer got receipts for 3% of its
hashes. The benchmark could show none of that: a sender with one payment out never has a nonce behind a refused one.

So `checkout`, `bulk`, `banks`, `auction` and `mix` were written to the shapes of those contracts, without sight of the next pipeline, and
frozen before it was tuned. Figures below are single runs of 0.1.0, with five nodes on a 32-core machine that was busy with other work.

## Calibration

One 1 GB state held six workloads, with 75,000 wallets and a 50 MB cache. The outside runs began with an empty cache and lasted 10 to 25 s.
We matched them with a full one, which is the harder reading.

| Cold reads a payment | Outside | First 8 s | Cache full | Frozen |
|---|---|---|---|---|
| `checkout` | 6.5 | 8.6 | 6.8 | 6.8 |
| `bulk` | 7.8 | 8.1 | See below | 8.2 |
| `banks` | 3.5 | 5.1 | 4.1 | 3.8, once accounts shared 100 policies |
| `auction` | 5.5 | 6.1 | 4.9 | 5.5, once a purchase was counted for each credit line |

`bulk` showed 6.4 to 6.9 under overload, probably because the lists are the likeliest to be refused. At 800 a second it made 8.25, with the cache 42% full.

Tables are drawn from more evenly than wallets: a tenth of the draws go to the busiest thousandth. By our estimate the wallets' skew would
have let the cache answer a third of them, and `checkout` would have needed more slots than such a payment really has.

| With senders that never send again, through the plain call, at 20,000 a second | Outside | Here |
|---|---|---|
| `bulk`: receipts | 3% | 3.1% |
| `banks`: got a hash and no receipt | 47% | 64% |

The busy machine could not repeat the outside runs' highest rates, so those were not compared here.

Two choices that the shapes left open:

- A run of `bulk` is paced at 50 µs a payment, which is what one core takes to sign. A thousand at one instant would need 30 ms of `io2`
  before the last could start, and runs that coincide would miss 100 ms whatever the ledger did. Reasoned.
- A lot's reserve is compared with the bid. Had the lot alone made a call revert, the counter would never have passed it.

## After a refusal

| Option | Verdict |
|---|---|
| Never send that nonce again | One refusal ends a busy sender for good. Kept as `--after-refusal strand`, because it shows whether drops are counted |
| Send every refused payment again until it is taken | After 20 s at twice the capacity, 20 s of payments are still owed. No ledger could be back to normal in a second. Reasoned |
| **Give the nonce to the next payment, and send again only to close a gap** | Chosen. The load offered stays near its nominal rate, and nothing is owed afterwards but the gaps |

`banks` at 30,000 a second for 3 s gave 15,748 receipts a second and 35,003 hashes without one under the first, and 19,076 and none under the
third. So the default client forgives 0.1.0 its stranded nonces, though not its refusals, which are infinitely late under both.

A batch is answered whole. If the ledger refuses nonce 7 and holds 8 from the same request, the sender hears of 7 only when 8 gives up,
and cannot close the gap meanwhile. In 0.1.0 that is 5 s, and it is the p99 of refusals under overload. We left it in, since real batches do the same.

## Checking reverts and time

The model now says whether a payment reverts, and `checkout`'s limit needs the block's time. A receipt carries that only in its logs, and a
revert has none. Reading every header would fetch every hash again, so the checker bisects: time never goes back, and the blocks between two
with one time have it too. That is about eight headers for each second of load.

## A series of runs on one chain

The model needs every transaction on the chain, and a second process used to check nonces only.

| Option | Verdict |
|---|---|
| One process makes all the runs | Built, as `--then`, for changes of traffic with no pause. The runs must be chosen in advance |
| Rebuild the model from the chain's blocks | Needs a decoder for every call, and reads the whole history each time. Reasoned |
| **Save the model in a folder** | Chosen. It is refused if the chain has a transaction that it has not seen |

A stranded payment can be applied whenever its gap is filled, so a wallet with one is saved as retired, and no later run sends from it.

## What the scenarios say of 0.1.0

At reduced rates, to show that each can fail.

| Scenario | Result |
|---|---|
| `overload`, `checkout` at 20,000 | Refusals took 5.2 s at p99. A second after the load fell to 4,000, 28% were still refused |
| `hashes`, stranded | 42,546 dropped, and none counted |
| `costly`, `passkeys` | Every payment beside them was refused. 413 were still undecided after a minute |
| `idle` | 15 of 31 refused |
| `memory` | Heavy reads took a follower to 2.3 GiB. A second of `shout` reached 0.7 |
| `leadership`, `slow-leader` | Held |
