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
The fixes were timed together. Payments through a replica, saturation, and a store that merges heavily were not timed.
