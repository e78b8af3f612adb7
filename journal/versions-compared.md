# 0.2.0, 0.3.0 and 0.4.0, side by side

The manual gives only the latest figure for each case. These are the comparisons between releases, with the misses as they were measured. Times are in milliseconds, as p50 / p99. Bold is a missed target.

## Nine machines

Nine 8-vCPU machines, 10 GB of state, a 500 MB cache and `io2`. 0.2.0 ran in steps of only 10 s, which flatters it.

| Workload | A second | 0.3.0, for 60 s | 0.2.0, for 10 s |
|---|---|---|---|
| `checkout` | 60,000 | 46 / 89, and 47 / **108** in a second run | 79 / 176, and 55 / 99 at 40,000 |
| `mix` | 60,000 | 37 / **113**, and 32 / **128** at 50,000 | 37 / 115 at 40,000 |
| `pay` | 100,000 | 53 / **130** | 69 / 126 |
| `transfer` | 120,000 | 42 / 77 | 48 / 82 |
| `auction` | 40,000 | 39 / **104** | 9% refused, and 33 / 65 at 20,000 |
| `bulk` | 40,000 | 48 / **124** | Not run |
| `bundles`, in operations | 20,000 | 34 / 78 | At most 5,400 a second; 54 / 152 at 4,000 |
| `ticks` | 20,000 | 18 / 29 | At most 8,500 a second; 18 / 34 at 5,000 |

Contracts that came after the tuning ran for 10 s each. The target was three times 0.2.0's rate.

| Workload | 0.3.0 | 0.2.0 |
|---|---|---|
| `clearing`, in orders | 31 / 61 at 20,000; p99 111 at 30,000 | 33 / 96 at 4,000 |
| `vesting` | 35 / 73 at 45,000 | 35 / 61 at 30,000; 9% refused at 45,000 |

**`vesting` misses that.** It was at first slower than under 0.2.0, and [that was mended](stretches.md#a-code-for-each-wallet), so it no longer counts as unseen.

## One machine

Nine nodes and the generator share a 32-vCPU machine.

### 0.4.0 against 0.3.0

0.3.0 and commit 9c9eedc were timed alternately, three times each. Each cell has all three runs. The host had other tenants, and only the third pair was undisturbed. A dash means that too many payments were refused to give the figure.

```sh
forewarn bench --workload checkout --holding mix --size 2GB --wallets 150000 --rate 20000 --warm-up 4 --seconds 6 --then mix:20000,bulk:20000,checkout:40000
```

| | 0.3.0 | 0.4.0 |
|---|---|---|
| Cores that other work took, in the first step | 2.3, 0, 0 | 0.8, 11.6, 0 |
| `checkout` at 20,000: p50 | 41, 24, 22 | 42, -, 29 |
| Its p99 | **132**, 39, 37 | 99, **58% refused**, 73 |
| A follower's CPU for a payment, in µs | 120, 111, 104 | 135, 159, 139 |
| The leader's | 197, 187, 179 | 184, 236, 181 |
| Busy cores, of 32 | 26, 21, 20 | 26, 27, 26 |
| `mix` at 20,000: p99 | **123, 139**, 89 | **132, 27% refused**, 72 |
| `bulk` at 20,000: p99 | **194, 1,640, 214** | **435, 1% refused, 339** |
| `checkout` at 40,000: thousands of receipts a second | **24, 24, 30** | **10, 25, 20** |

**0.4.0 is slower here,** because it audits every block. It has not been timed on separate machines.
It also has less room for a neighbour. [Other runs](cost-of-0.4.0.md#on-a-busy-host) gave `checkout` a p99 of 48, 51 and 54 for the same code when the host was quiet, and **183** and **815** when it was busy.

On one machine the audit gives way to 20,000 payments a second, and **falls behind**. These ran `checkout` alone with `--seconds 20`, once each.

| Nodes | A second | Each follower audits | p50 / p99 | Blocks audited when the load ended |
|---|---|---|---|---|
| 9 | 20,000 | 2,500 | 29 / 57 | **2,825 of 5,997** |
| 9 | 15,000 | 1,875 | 22 / 35 | 6,482 of 6,483 |
| 5 | 10,000 | 2,500 | 17 / 22 | 6,904 of 6,904 |

### Floods and overload

These scenarios need more than the machine has, and **both versions miss them**. 0.4.0's runs are of builds shortly before caf3cf5. No value was wrong.

| `forewarn bench --scenario` | Must | 0.3.0 | 0.4.0 | 0.4.0 with `audit_share = 0` |
|---|---|---|---|---|
| `flood --only uncapped-far-nonce` | None of 200,000 others refused | 0, 0 | **13,221, 29,443, 20,315.** On five nodes 0 | 0 |
| | Their p99 100 | **238, 270** | On five nodes **121** | **215** |
| | Each of the flood decided | **346, 267** were not | **227, 379, 3,160** | Not comparable |
| `bank --only after-3s-http` | Its 5,000 payments served within 1,000 after the overload | **2,328** had no receipt | **5,098, 4,868** | **4,534** |
| | None of 100,000 others refused, 4 to 9 s after it | 0 | **39,157, 6,989** | **28** |

The flood in order had **20,406 to 38,819** others refused, in three runs of e7dec52.

0.4.0 now refuses a flooder's waiting calls before they time out. In three runs of the flood, on a build that also had [a change that was dropped](bugs/T5-scenarios-eased.md#the-flood-keeps-a-third-of-the-leader), each was decided.
After the bank's overload, 0, 9 and 1 calls timed out, against 4,448 and 16,532 without that rule. Others were still refused: **80,820, 49,470 and 12,709** of 100,000, on a busy host.

Transfers with 3 million gas beside costly calls are never refused, but **their p99 has been anything from 37 to 1,200**. Two [possible causes](bugs/H18-cheap-transfers-wait-and-lost-jobs.md) are gone in 0.4.0, and neither was shown to be the one.

### 0.3.0 against 0.2.0

0.2.0 and commit 305f137 were timed alternately, three times each, with one generator and `--binary`. Each cell has all three runs.

```sh
forewarn bench --workload checkout --holding mix --size 2GB --wallets 150000 --rate 20000 --warm-up 4 --seconds 6 --then checkout:40000,mix:20000,mix:40000,auction:30000,checkout:60000
```

| | 0.2.0 | 0.3.0 |
|---|---|---|
| `checkout` at 20,000: p50 | 29, 28, 28 | 22, 24, 28 |
| Its p99 | 51, 50, 45 | 37, 42, 48 |
| `checkout` at 40,000: thousands of receipts a second | 30, 34, 36 | **31, 29, 29** |
| `mix` at 40,000 | 38, 26, 34 | 38, 34, 33 |
| `auction` at 30,000 | 31, 1, 31 | 31, 31, 29 |
| `checkout` at 60,000 | 29, 10, 23 | 28, 21, 22 |

**On one machine 0.3.0 carries no more than 0.2.0, and less `checkout`.** The probable cause is that followers now spend more CPU to make each hint sooner. From the second step on the generator sent late, and each step
inherited the last one's backlog.

## The upgrade from 0.1.0 to 0.2.0

On nine machines it left a gap of 13 s, and under 1,000 receipts a second for 9 s more, for a cause that was not found.
