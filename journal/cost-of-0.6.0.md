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
