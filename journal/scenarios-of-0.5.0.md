# The scenarios of overload and of hints, on 0.5.0

[Pacing](paced-runs.md) had run only on the made-up clock and on swamped machines. The first runs below had 32 quiet vCPUs of an AMD EPYC without AVX-512, and thin LTO.
Each figure is one run of 86089b51, with nine nodes unless it says otherwise. No answer was wrong, and `replay` and `verify` passed.

## `flood` and `bank` miss

**The machine is nearly full before either begins.** In `bank`'s calm phase, 20,000 `mix` a second kept 22-25 cores busy, at p99 91 and 146 ms. No overload kept more than 27 busy.

| Run | Others refused, of 200,000 | Their receipted p99, ms | The flood's receipts a second | Neither applied nor refused |
|---|---|---|---|---|
| `flood`, `in-order` | 2,116 | 1,655 | 3,021 | 0 |
| `flood`, `uncapped-far-nonce` | 0 | 770 | 4,611 | 368 |

0.4.0 refused 13,221 to 29,443 in the second, on another machine. So pacing seems to keep the others from being refused, but they are still late.

| Run | Receipts a second, of 160,000 | In the last phase | Others refused then | The bank's payments refused then |
|---|---|---|---|---|
| `bank`, `after-100ms` | 18,888 | 8,202 | 85% | All |
| `bank`, `after-3s-http` | 20,342 | 11,342 | 72% | All |

The scenario means to offer twice the capacity, and here it offers eight times. The generator was 15 s late when the overload ended, and still 14 and 5 s late in the last phase.
It met five million refusals. So the overload had not ended when the bank was judged. That explains the miss, and does not show that a larger cluster would pass.

## Memory

`memory --only overload` took 952 MiB beyond the cache there, of 1,024. With five nodes on a machine whose load average was 300, it took 1,036. [Before the outbox was bounded](bugs/H-outbox-grows-in-overload.md), such runs took 1,084-1,148.

While purging is eager, nothing shrinks the arena or has threads give up their empty pages. That looked like the rest of it, but [with both](../experiments/overload) five nodes took 1,062, in one run at a load average of 60. It was not kept.

## 64 relayers

Each of 64 threads has one sender and 24 connections, so 24,576 calls can be in flight. `--connections 64` had held 1,024, which is why [that run](checks-on-nine-machines.md#the-seventh-answer) ended at 21,000 a second. `replay` was not run.

```sh
forewarn bench --workload remit --size 400MB --wallets 50000 --nodes 5 --threads 64 --connections 1600 --queue 500 \
    --rate 15000 --warm-up 3 --seconds 5 --then remit:25000,remit:35000,remit:45000,remit:90000,remit:90000 --budget
```

| Offered a second | 25,000 | 35,000 | 45,000 | 90,000 | 90,000 again |
|---|---|---|---|---|---|
| Receipts a second | 24,866 | 29,624 | 26,576 | 23,062 | 21,808 |

**None was refused, but three times the best rate got 74-78% of it,** and one and a half times 90%. In the last step a payment waited 781 ms for its turn, and had its hint after 174. Checks without hints were last for 80% of their wait.

So most were hinted as they came, and their values were too old for the check. The made-up clock shows two causes, with 64 senders and a pool of 0.8 s of work:

| Change | Most work hinted and undecided, ms: a mature leader; a new one; a new one whose checks bind |
|---|---|
| None | 307; 286; 614 |
| A job that is parked only because its sender's earlier ones are also makes gateways wait for admission | 122; 127; 614 |
| Short runs are paced too, once their wait passes 150 ms | 303; 297; 471 |
| Both | 136; 155; 471 |

[Both](../experiments/overload) then ran in turn with 350c1dc5, three times each, in steps of 25,000, 30,000, 35,000 and three of 70,000. That host was robbed.

| | Without | With both |
|---|---|---|
| Thousands of receipts a second, at 70,000 | 21.7, 19.8, 19.0 | 14.8, 17.7, 20.3 |
| As a share of that run's best step | 82%, 84%, 77% | 55%, 68%, 82% |
| Checks without hints then, stand-ins' included | 26%, 75%, 83% | 32%, 29%, 31% |
| Payments refused in the run | 29, 0, 0 | 2,865, 0, 0 |
| Seconds for which its vCPUs waited for the host | 138, 115, 188 | 191, 213, 142 |

**The change was not kept.** It does keep hints fresh, but the rate did not follow, and may have fallen. The leader then waits 39-48 ms for each hint, not 15, and hinted checks take up much of the CPU that the others give back.
On one machine the generator also takes the nodes' cores, so these runs cannot say how much of the fall is the ledger's. Separate machines could.

## The hints' three failures

These are single runs without LTO, on a machine that had other work. `replay` and `verify` passed after each.

| Scenario | Nodes | Cores with other work | Result |
|---|---|---|---|
| `lagging`: `checkout`, 1,000 blocks back on all followers | 5 | Most | 4% of reads wasted, and none without programs |
| `lagging`: `trust-returns` | 9 | 18 | Trusted again within a second |
| `hint-faults`: `checkout`, steady, from all followers | 9 | 7 for `self`, 1-3 for the rest | Flood 23,997 a second and forged 9,873, against `self`'s 10,436 |
| `eviction` without programs: `self`; missing; flood | 4 | 0.5; 13; 11 | 59,575; **36,225**; **35,093** a second. The hot set's hit rate was 101.1; **92.5**; **91.2** |
| The same again | 4 | 2; 18; 12 | 59,651; **26,908**; **47,320** a second, and 100.7; **92.3**; **92.6** |

- Forged hints passed in that run. But `self` gave 12,976 on the quiet machine, where time ran out before forged hints' turn. Both were at 98% of the disk's ceiling.
- `eviction` missed twice. Both times only `self` had the machine nearly to itself, so the rates say little. A flood moved the hit rate by -1.3 and +0.3 points.
  The gap to `self` was 8 points with no hints at all. [The sums' memory](eviction.md#the-gap-to-self-is-the-sums-memory) used to cost four, and the rest is not explained.
