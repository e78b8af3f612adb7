# What the fixes of 0.6.0 cost

165505b9 and 871f0961 were timed alternately, three times each, on a machine of 32 cores that ran nothing else. Both were built with thin LTO. No payment was refused or wrong.

```sh
forewarn bench --workload checkout --holding mix,bundles,ticks,heavy --size 1GB --wallets 75000 --rate 20000 \
    --warm-up 3 --seconds 5 --then mix:20000,bulk:20000,bundles:2000,ticks:5000,heavy:2000
```

| In ms | p50, old | p50, new | p99, old | p99, new |
|---|---|---|---|---|
| `checkout` | 30, 30, 31 | 31, 30, 31 | 46, 45, 50 | 50, 46, 47 |
| `mix` | 32, 29, 28 | 25, 27, 26 | 183, 101, 96 | 71, 116, 121 |
| `bulk` | 52, 52, 59 | 45, 58, 53 | 164, 134, 172 | 169, 165, 145 |
| `bundles` | 36, 41, 39 | 41, 39, 41 | 84, 80, 69 | 75, 90, 98 |
| `ticks` | 15, 15, 15 | 15, 15, 15 | 47, 68, 48 | 43, 59, 62 |
| `heavy` | 14, 14, 14 | 14, 14, 14 | 19, 20, 19 | 18, 19, 19 |

A whole run took 672, 637 and 654 s of CPU before, and 637, 655 and 655 after. Only the p99 of `bundles` looks worse, and its ranges overlap.

## With the later fixes

165505b9 and 5b6a77a7, in the same way, with one more step, `checkout:50000`. A second run sent `checkout` through two replicas of nine members, on 200 MB of state, with `bench --endpoints`.
The first old run waited longest for the host's CPUs. No result was wrong, and only the step at 50,000 had refusals.

| In ms | p50, old | p50, new | p99, old | p99, new |
|---|---|---|---|---|
| `checkout` | 48, 29, 30 | 29, 28, 28 | 180, 49, 46 | 44, 43, 42 |
| `mix` | 37, 28, 30 | 26, 24, 24 | 125, 115, 91 | 93, 73, 130 |
| `bulk` | 64, 42, 46 | 47, 49, 45 | 332, 109, 153 | 132, 177, 149 |
| `bundles` | 38, 38, 37 | 38, 37, 38 | 79, 73, 72 | 78, 75, 91 |
| `ticks` | 14, 13, 14 | 14, 14, 14 | 39, 42, 49 | 47, 35, 36 |
| `heavy` | 13, 13, 13 | 13, 13, 14 | 19, 17, 19 | 19, 18, 19 |
| `checkout` at 10,000, through replicas | 29, 28, 29 | 30, 29, 29 | 42, 40, 41 | 58, 40, 45 |

| | Old | New |
|---|---|---|
| Receipts a second, when offered 50,000 | 17,985, 24,656, 24,049 | 24,120, 27,242, 23,600 |
| Refused in that step | 52,896, 17,556, 86,111 | 84,318, 99,409, 58,808 |
| CPU of a whole run, in s | 1,093, 1,021, 1,021 | 1,035, 985, 1,040 |

The p99 through replicas may be worse, and so again may that of `bundles`. The fixes were timed together. A store that merges heavily, polls of shared filters, and the last change to reads of low priority were not timed.

## Smaller prints

A leader with no usable hints carries 3% more, and a follower at 120,000 a second makes up to 4% more reads. [P18](bugs/P18-hints-that-go-wrong.md#the-fix) has the runs.

## The whole release

165505b9 (0.5.0) and a5d24c0c were timed alternately, three times each, with the first command and the step `checkout:50000`. The machine had 32 AMD EPYC cores and ran nothing else. Both were built so:

```sh
(cd contracts/published && npm ci)
CARGO_PROFILE_RELEASE_LTO=thin CARGO_PROFILE_RELEASE_CODEGEN_UNITS=16 cargo build --release --locked -p forewarn
```

The fixes were timed together, so no figure is the cost of one of them. Since 5b6a77a7, these changed a payment's path: 6a7388b4, 807aeb5d, 16bd9ef6, f17c3933, caaea167, a1d7a57b (the allocator), 96e02690 (parity in the applier), 9e33a821 and d5597f29 (smaller prints).
No result was wrong, no payment was lost, and only the step at 50,000 had refusals. The second old run waited longest for the host's CPUs: 32 s, against 1 to 10 s.

| In ms | p50, old | p50, new | p99, old | p99, new |
|---|---|---|---|---|
| `checkout` | 32, 35, 30 | 29, 32, 29 | 85, 58, 54 | 48, 51, 46 |
| `mix` | 26, 26, 24 | 27, 26, 26 | 139, 83, 68 | 109, 100, 94 |
| `bulk` | 86, 76, 43 | 49, 59, 47 | 308, 322, 153 | 232, 216, 137 |
| `bundles` | 40, 39, 38 | 37, 38, 39 | 83, 76, 66 | 70, 75, 78 |
| `ticks` | 14, 14, 14 | 14, 14, 14 | 39, 43, 42 | 36, 54, 39 |
| `heavy` | 14, 14, 14 | 13, 14, 14 | 19, 19, 21 | 18, 19, 19 |

| | Old | New |
|---|---|---|
| Receipts a second, when offered 50,000 | 21,012, 16,730, 22,636 | 22,793, 22,307, 23,639 |
| Refused in that step, of about 250,000 | 81,296, 35,242, 103,696 | 110,703, 114,364, 108,904 |
| p99 of that step's receipted payments, in ms | 4,678, 6,064, 3,037 | 1,938, 3,113, 2,181 |
| CPU of a whole run, in s | 936, 935, 839 | 851, 869, 861 |
| A node's peak memory, in MiB | 906, 917, 904 | 887, 904, 884 |

Two figures are worse in every new run than in any old one. The p50 of `mix` is 26.0 to 27.3 ms, against 24.3 to 26.0. And the overloaded step refuses more, though it gives as many receipts a second, and gives them sooner.

### Against caaea167

Because of those refusals, caaea167 and a5d24c0c were timed in the same way, on another such machine. caaea167 has the first five of the nine changes. Its first run waited longest for the host's CPUs: 19 s, against 1 to 4 s.
Again no result was wrong, no payment was lost, and only the last step had refusals.

| In ms | p50, caaea167 | p50, new | p99, caaea167 | p99, new |
|---|---|---|---|---|
| `checkout` | 28, 27, 28 | 27, 28, 27 | 98, 41, 43 | 43, 45, 41 |
| `mix` | 25, 24, 24 | 25, 24, 24 | 115, 88, 93 | 76, 73, 73 |
| `bulk` | 70, 46, 46 | 48, 52, 42 | 794, 137, 155 | 111, 165, 107 |
| `bundles` | 38, 37, 38 | 37, 37, 36 | 486, 76, 72 | 68, 71, 68 |
| `ticks` | 13, 13, 14 | 14, 14, 13 | 55, 47, 39 | 53, 49, 39 |
| `heavy` | 13, 13, 13 | 14, 14, 13 | 18, 17, 18 | 19, 19, 18 |

| | caaea167 | New |
|---|---|---|
| Receipts a second, when offered 50,000 | 23,443, 23,334, 25,035 | 22,856, 24,251, 23,061 |
| Refused in that step | 93,595, 78,944, 98,222 | 73,032, 98,550, 57,797 |
| p99 of that step's receipted payments, in ms | 2,589, 3,687, 2,340 | 3,484, 2,493, 4,811 |
| CPU of a whole run, in s | 881, 842, 831 | 838, 842, 850 |

No figure here is worse in every new run. The same a5d24c0c refused from 57,797 to 114,364 over its six runs, so three runs do not settle whether 0.6.0 refuses more than 0.5.0. Its median was higher at 5b6a77a7 too.
Payments through replicas were not timed again.
