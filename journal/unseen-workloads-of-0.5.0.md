# Do the gains of 0.5.0 carry over to unseen workloads?

The goal was 1.4 times the rate of 0.4.0 (7e5af448), on two workloads that nobody had tuned for. A model wrote them from the manual, without reading the product's code or this journal.
They and their generator are kept outside the repository.

**One busy machine does not show that gain.** At 15,000 a second, a follower's CPU for a transaction fell by a factor of 1.14 to 1.40, and the leader's did not measurably fall.
That is not a highest rate, which only separate machines can give. No answer of either version was wrong.

## The workloads

| | `savings` | `vouchers` |
|---|---|---|
| Contracts | Aave V3's published bytecode (`@aave/core-v3` 1.19.3), behind its proxies, with two reserves | OpenZeppelin 5.1's published `ERC2771Forwarder`, and its ERC-1155 with supply, burning and pausing, built by solc 0.8.28 |
| Payments | 60% transfer interest-bearing tokens, 25% withdraw to the payee, 15% supply for the payee | 70% pay one voucher, 20% two to four, 10% burn one |
| Senders | The payers | 480 relayers. A payer keeps to one |
| What is hard | Every amount depends on the block's time, and 40% of calls write their reserve's rates. One payer in twenty has debt, so the oracle is asked | The contract recovers a signature over a nonce that it reads from storage |
| Mean gas | 121,000 | 80,000 |
| The leader's cold reads, 0.4.0 and 0.5.0 | 3.1 and 3.3 | 2.9 and 3.0 |

- One genesis holds both: 3 million wallets and 45 million entries, or 2.2 GB. Eight cores import it in 12 s, or up to 32 s on a crowded machine. The cache is 108 MB, and the disk `io2`.
- 96 businesses make a tenth of the payments, and 1% of the wallets three tenths. Seven in ten go to 100,000 merchants by Zipf's law. One in a hundred is for too much, and reverts.

## The generator

It signs ahead, and sends what is due every 2 ms as an HTTP batch, to the followers in turn. A refused payment takes its sender's next turn, or goes again after 100 ms if a later nonce waits.

It checks each receipt's hash and status. At the end it checks about 1,100 or 4,700 balances and nonces, the busiest among them, on the leader and on a follower.
Aave's scaled balances must lie within what the first and the last interest index allow. The others must be exact.
Against a mock with receipts of 3 KB, eight cores sent 120,000 a second with p99 of 4 ms. The mock reverts nothing and keeps no balances, and both checks said so.

| The generator's own mistake | What it looked like |
|---|---|
| It counted a reverted request's nonce as used | Wrong statuses for that payer from then on |
| A relayer had any number of calls out, and resent every refused one each 100 ms | After 3 s at 120,000, there were 1.5 to 2.2 million resends, and neither version had drained 25 s later. A sender now has 64 out, and fills four gaps at a time |

## CPU for a transaction

Nine nodes with eight worker threads each, and the load, shared a 32-vCPU AMD EPYC with other work. Versions alternated, each run on a new chain, all built with fat LTO.
Figures are µs from `forewarn_cpu_microseconds_total`, over the receipts of one step, after a warm-up as long. A follower's is the mean of eight. The machine has no instruction counter.

**15,000 a second for 8 s, at a load average of 60 to 220.** None was refused. A star marks a starved run, with p99 over 100 ms.

| | 0.4.0 | f9224ac9 | Gain of the medians |
|---|---|---|---|
| `savings`, leader | 127, 128, 133 | 115\*, 129, 121\* | 1.06 |
| `savings`, follower | 98, 92, 97 | 66\*, 73, 69\* | 1.40 |
| `vouchers`, leader | 127, 128, 134 | 139, 138, 117\* | 0.92 |
| `vouchers`, follower | 92, 91, 95 | 81, 80, 71\* | 1.14 |

Starved runs cost less, probably since each wake-up finds more work. By its one other run, `savings` gains 1.00 on the leader and 1.33 on a follower.

**Earlier, 10,000 a second for 12 s, at a load average of 200 to 400.** All runs but one were starved, and the spread hides any difference. A dagger marks one with refused or unsent payments.

| | 0.4.0 | b4bc8e9c |
|---|---|---|
| `savings`, leader | 178†, 164, 136† | 178, 188†, 117 |
| `savings`, follower | 108†, 111, 71† | 95, 99†, 72 |
| `vouchers`, leader | 174, 151, 215† | 122, 126†, 131† |
| `vouchers`, follower | 113, 94, 127† | 68, 79†, 79† |

In four of those runs b4bc8e9c refused nothing, with p50 of 0.7 to 3.1 s. 0.4.0's p50 never passed 0.36 s, and it refused in its three slowest runs. The other work was not equal, so this is only a lead.

## Where it goes

By thread, in the second round at 15,000, in which no run was starved. Each cell is 0.4.0, then f9224ac9.

| Threads | `savings` | `vouchers` |
|---|---|---|
| The leader's executor | 19, 16 | 17, 15 |
| Its preparers | 39, 33 | 42, 38 |
| Its sealers | 19, 16 | 16, 16 |
| Its links, in and out | 33, 37 | 33, 40 |
| Its log writer | 6, 8 | 6, 9 |
| Its `check-teller` | none, 8 | none, 8 |
| A follower's `audit`, now `check` | 30, 11 | 26, 14 |

Both versions run over 99% of both workloads as programs, so that carries over. Three general causes keep the gain small:

1. **The leader's links, log and `check-teller` take back what its stages saved.** Blocks had only 55 transactions, so this should shrink at higher rates. The kernel had 30 to 34% of the leader's samples in both versions, with switches of task at the top.
2. **A contract's `ecrecover` reaches the executor.** In one starved profile each at 20,000 `vouchers`, libsecp256k1 was 29% of b4bc8e9c's executor, and 15% of 0.4.0's.
   The likely cause, which was not tested, is that a busy payer's stored nonce changes after its next request was prepared. Then the share grows with the queue.
3. **Starved followers check twice.** In the starred runs a transaction was checked 1.2 to 1.4 times, counting stand-ins. In the others it was 1.02 to 1.03.
