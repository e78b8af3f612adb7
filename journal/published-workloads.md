# Workloads on published contracts

## The problem

Programs were tuned on contracts that we wrote. Customers run loops over signed operations, and arithmetic whose branches follow a
moving price. `bundles` and `ticks` use their makers' compiled code, installed from npm.

## Decisions

- **Immutables are patched in.** The artifacts' runtime code has blanks that a constructor fills. Running constructors would need an EVM in the
  benchmark, or deployments before each run, and then state would no longer be a pure function of a seed. The places were read from each constructor's own code, and
  the packages' versions are fixed. A place that is not blank is an error.
- **Each operation has a nonce key of its own.** With sequence numbers, two bundlers that draw one account, or one refused bundle, would
  make later bundles revert, and an open loop cannot know the order. The price is a new slot for each operation.
- **A new account is paid by the operation before it.** Funding future accounts in the genesis gives a finite pool, and a second creation
  reverts its whole bundle: 36,000 draws from a million would repeat about 650 times.
- **The model takes each operation's gas from its log**, as it takes a receipt's. It then works out the cost, the deposits and the bundler's
  balance, and bounds the gas itself. Counting gas would make it an EVM.
- **The model of a pool is exact**, down to fee growth, observations and what lies outside each tick. Its tick factors are derived from 1.0001, and not copied.
- **Prices need no steering.** Selling fixed amounts of either token pulls the price back, so by estimate it stays within a few hundred ticks.

## 0.2.0

Five nodes on one 32-vCPU machine, of which other work took 2 to 17. `--size 500MB --wallets 50000`, `io2`, steps of 5 s, a cache that was still
filling. One run each.

| | Offered a second | Receipts | p99, ms | Leader's CPU, µs | Each follower's |
|---|---|---|---|---|---|
| `bundles`, for each operation | 2,000 | 2,019 | 47 | 301 | 297 |
| | 6,000 | 6,039 | 98 | 246 | 273 |
| | 10,000 | 8,901 | 11% refused | 207 | 253 |
| `ticks` | 5,000 | 5,025 | 18 | 271 | 127 |
| | 8,000 | 7,991 | 66 | 229 | 106 |
| | 12,000 | 9,957 | 21% refused | 202 | 89 |

An operation has 6.1 cold reads, and stores 650 bytes. A swap had 1.3 to 2.8, falling as the cache filled, and stores 420.

The generator takes 21 µs for an operation and 18 µs for a swap, with their receipts, which is 1.3 cores at 60,000 operations and 0.7 at 40,000 swaps. Offering those
rates to 0.2.0, which refused most, it sent every one, on 1.4 and 0.45 cores. No ledger here has yet answered so many.

## `clearing` and `vesting`

Joins and long paths were tuned on `bundles` and `ticks`, so those no longer show whether speed carries over. These two were chosen from what programs are known to
cover badly, and nothing in the ledger was changed for them. `clearing` has batches with eight kinds of order, in any sequence. In `vesting` every callee has its own code.

- **An order is a function of a seed**, which is also its `appData`. So the slot that records how much is filled is a row of a table, like any other.
- **Every wallet is an allowed solver**, since each generator picks its own senders.
- **Schedules run for decades.** State may not depend on when it is made, and a schedule that has ended computes nothing.
- **A Merkle distributor was rejected.** Each claim can be made once, so a long run would end as reverts.

The share of transactions to which a program gave the result, on four nodes with `--wallets 5000 --slots 1000000 --rate 1500 --seconds 20`, one run each from a cold start.
The machine was overloaded, so no time is given.

| | 0.2.0 | 0.3.0 | Paths that 0.3.0's leader kept |
|---|---|---|---|
| `clearing` | 0.1% | 10% | 200 |
| `vesting`, of which a fifth is plain transfers | 27% | 32% | 1,025: its family was full |

So both mostly measure [stretches and digests](stretches.md).
