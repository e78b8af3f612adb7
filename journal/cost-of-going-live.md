# What keys, quotas, deadlines and the statement index cost a payment

**Problem.** Together they may cost a payment 2%. The machine had no counter of instructions, and was eight times oversubscribed, so one cluster's CPU for a payment moved by 15% from one minute to the next.

## Method

Two five-node clusters ran at the same time, each with 2,000 `checkout`s a second, so that both met the same noise. One was closed, with both quotas and a deadline on each payment.
The other was open, and a temporary switch left its index as in 0.4.0: plain topics for a transfer's accounts, and no postings of nonces or ether. Every result was checked.

| Blocks | µs a payment on all five nodes, without | With | Change |
|---|---|---|---|
| As they come | 1,130; 1,344; 1,242 | 1,173; 1,350; 1,194 | +3.8%, +0.5%, -3.8% |
| Every 50 ms, so of 100 payments, as at full load | 1,137; 1,289; 1,207 | 1,166; 1,308; 1,224 | **+2.5%, +1.5%, +1.4%** |

The first row says nothing: the two clusters cut different numbers of blocks, and blocks cost more than the features do.

`perf` on the second row's runs, in µs of user time for a payment, on all five nodes:

| Part | Added |
|---|---|
| The index: tags, sorting and writing | About 4 |
| Deadlines: a program's look at the access list for each cold key | 1.9 |
| Deadlines: decoding and checking | About 1 |
| Keys and quotas | 0.3 |
| All user time | 7.8, of 694 |

## Verdict

**1.8% on average, and 2.5% in the worst run, at a tenth of the full rate.** At that rate most of a payment's CPU is wake-ups, which batches share at full load. The added 8 µs are not shared, so the share is probably higher there.
`node scripts/bench-api.mjs FOREWARN open deadlines` measures all but the index at 20,000 a second, and needs a quiet machine.

The cheapest gain left is the second row: a deadline's entry need not be searched for each cold key. One limb of the address now rules it out. That was not timed by itself.

## At 20,000 a second

Three alternate pairs of `open:20000:12`, with the same switch, and `deadlines:20000:12`, on a machine that ran nothing else. Each of five nodes had five vCPUs.

| µs a payment on all five nodes, without | With | Change |
|---|---|---|
| 654.8; 605.1; 663.5 | 652.0; 587.2; 668.9 | **-0.4%, -3.0%, +0.8%** |

No pair is over 2%. But runs of one kind differ by 10%, so this shows no cost and does not measure one. The 8 µs above would be 1.2% of these. No node kept [account tables](account-tables.md).
