# The benchmark: a load that measures the ledger, not itself

The generator shares 32 cores with nine nodes, must offer up to 150,000 payments a second, and must check every answer.
All figures here are from a 32-core AMD EPYC that other builds and tests were using at the same time.

## Signing, and the nonce gap

The plan was to sign every payment before the run. That has a flaw under overload. If nonce 7 is refused, the sender's
pre-signed 8 and 9 can never apply: they wait in the leader's holding area and are refused as too high. Busy senders are
hit first, and they are most of the traffic, so a run at twice the ceiling would mostly measure gaps that the generator
made. No real client behaves so.

| Option | Cost | Verdict |
|---|---|---|
| Pre-sign everything | 45-68 µs a signature with `secp256k1` 0.33 (measured). A 60 s burst and its warm-up, 6 million payments, is about 5 CPU-minutes and over 1 GB | Has the gap, and a search cannot know how many to sign |
| Pre-sign, and resend what was refused | The same | The offered load would depend on the ledger's answers. Only reasoned |
| Each sender only once | The same | 1.5 million wallets last 25 s of a burst, and traffic is no longer uneven. Only reasoned |
| Sign when sending, with the library | 7 to 10 cores at 150,000 a second | Too much of the machine |
| **Presignatures** | 3.5-4.0 µs ahead for each of 131,072; 1.5-2.1 µs when sending, encoding and both hashes included (measured) | Chosen |

An ECDSA signature is `s = (z + r·d) / k`, and `r` and `1/k` depend on neither the message nor the key. They are made
ahead and reused, which gives the keys away and does not matter here. The ledger's work to recover a sender is unchanged.
A repeated `r` could flatter block compression, so the pool is large enough that repeats are 131,072 payments apart.
Wallet keys are consecutive numbers, so each address costs one point addition: 3-4 µs against 37-55 µs.

With signing this cheap, a sender has one payment undecided at a time and takes its nonce when it sends. The cost: the
main stream never exercises reordered nonces (`escrow` and `--beside pay:RATE:1000` do), and the very busiest wallets are
drawn a little less often when latency is high. That cost was larger than it looked: see [realistic-workloads](realistic-workloads.md).

The whole generator then takes about 10 µs a payment at 20,000 a second, with sockets, JSON and receipt checks. Its HTTP
client is our own, over `mio` and `httparse`. No general client was timed against it.

## Checking without an EVM

Receipts give the order. The model replays that order over tables whose initial values are a function of the row, so it
holds only what was written. Each contract logs a value that depends on the order, such as the payee's new balance, and
the generator keeps an eight-byte digest of each receipt's logs. So a stale read shows in the receipt where it happened,
even if a later write hides it from the final state.

A test changes one slot of the genesis, which leaves every payment successful, and the run must fail.

A wrong guess: "the chain is unused if its head is block 0". reth's dev mode makes empty blocks, so the first runs against
it checked nonces only. The test is now that no wallet has sent.

## Calibrating `pay`

The terms ask for 3.0 to 3.5 cold reads with a full 1 GiB cache. Three slots for each payer and payee are spread over
369 million, and are nearly always cold. The other three keys (the sender's account and two balances) are cold only for
seldom-used wallets, so the skew of the senders sets the remainder.

| Share from the busiest 2%, 20%, all | Scale | Empty cache | Just full | After 5 million payments, or the same at scale |
|---|---|---|---|---|
| 30, 50, 20 | Full | 5.7 | 3.28 | |
| 30, 50, 20 | A tenth | | 3.17 | 3.11 |
| **25, 50, 25** | A tenth | | 3.35 | about 3.2 |

The first was in the band, but drifted towards its edge as the cache learned the wallets, and a better cache would have
pushed it out. The cache fills after about 1.5 million payments. `off` mode would need most of an hour for that, so at
full scale it runs at about 5.5 cold reads, and its payments a second understate it by a factor of about 1.7.

The state took 56 bytes a slot, so 371 million slots make 20.8 GB. Generating and importing it took 176 s.

## Making `hot` hard

A plain counter would let a scout, or a hint, compute the next thousand slots without knowing the order. Here each deposit
hashes its own sender and amount into the hot value, so one transaction out of place changes every slot after it. The
slot must exist (`require`), so guessing zero ends the scout's run. One payment in ten leaves the hot value alone.

## Against reth

reth 2.5.1, built from source without its JIT and GMP, ran in dev mode with its data in RAM and its pool and RPC limits
raised. The load was `transfer` with a million wallets and a million slots. These are single runs of 6 to 8 s, with other
work on the machine: 7 to 9 cores of it during Forewarn's, and an unknown but larger amount during reth's.

| Ledger | Offered a second | Receipts a second | p99, ms |
|---|---|---|---|
| reth, one node, 200 ms blocks | 8,000 | 7,958 | 866 |
| | 12,000 | 8,568 | 12,483 |
| Forewarn, nine nodes, `io2` | 40,000 | 40,018 | 36 |
| | 60,000 | 60,255 | 56 |
| | 80,000 | 73,009 | 4% refused |

reth's saturation agrees with the trial made before the design (8,700 to 9,500). Dev mode executes each block twice, which
understates it. Two earlier runs, on a machine with no idle core, gave it under 2,000 a second.

A run with 10 ms blocks showed no receipts at all, and the fault was ours: the generator began polling at the block that
was the head before its set-up, thousands of empty blocks back. It now asks for the head as the load starts. That run was
not repeated.

reth also gave the model a second EVM to agree with. Seven small runs, which between them
covered every contract, had no wrong answer.

## What the scenarios found

| Finding | Before | After the sequencer's rework |
|---|---|---|
| Wrong hints from all followers, `heavy` on saturated `gp3` | No receipts; 93% of reads wasted (36eadf6) | 9,439 a second, against 9,422 for `self` (d7cc863) |
| Flooding hints, the same load | 8,180 a second; accepted p99 2.4 s | 9,422; 189 ms |
| Trust after wrong hints stop | Not back within 5 s, on a starved machine | Back in 2 s |

The first `eviction` runs compared hit rates after a fixed time, so the slower mode had the colder cache and every other
mode passed for free. All now fill the cache at one rate first.

## Noise

On a shared machine the same run gave a p99 of 33 ms or refused two thirds of its load, depending on who else was
building. Raising the priority did not cure it. So each phase reports how many cores were busy with other work.
