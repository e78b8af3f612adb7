# A benchmark for an aged store

## The problem

Every published rate was of a store that was minutes old. The size tester, a model, aged one with a rig of environment variables and counters patched into four crates. It found twice the reads and writes within two hours, and an alarm that came only when they had tripled.

## Decision

The rig is the example `aged`, and [the manual](../docs/ageing.md) has its results. The product has one field for it, `Options::shrunk_by`, and its counts come from the node's own metrics.

| At 40 minutes to 2 hours | Reads a cold key | Written, KB | Witnesses, KB |
|---|---|---|---|
| The tester's rig, shrunk 64 times | 1.88 | 4.0 | 3.2 |
| This one | 1.95 | 3.7 | 3.2 |
| The tester's, on the second day | 3.8 | 12.2 | 12.9 |
| This one | 3.9 | 8.6 | 12.4 |

The second day's writes differ, and we did not find out why. This run shared its four cores with little else, but its rewrites fell from 22 to 14 in six hours, so its merges may have been short of CPU. Take 8.6 as the least.

The alarm's limit is now a state of 50 times the cache, where witnesses had gone from 3.2 to 6.5 KB and writes from 3.7 to 6.8. It comes at three quarters of that. It was 128 times.

## Real nodes

| Way | Why not, or why |
|---|---|
| Write a store that looks aged, from entries that repeat their values | Minutes quicker, and one copy serves all nodes. But its runs would all lie before the horizon, and no rewrite would be under way. So it is like a node that has lost its prints, not like a steady state |
| Send load until each node has rewritten its oldest run so many times | 0.6.0 does not count rewrites, and a build that rewrote less would get more payments before it was timed |
| **Send as many payments as an age stands for** | Any build gets the same, and the model checks them |

## Left out

The tester's rig could slow the rate, the disk and the merges alike, and model a faster disk, to imitate 200,000 a second on two cores. That needed hooks in `disk`. Such a rate now needs the cores for it, and `--disk none`.
