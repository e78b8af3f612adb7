# The manual of 0.5.0: its words, pages and figures

A model that read 0.4.0's manual as a new user could not search it, and could not tell which version a figure was of.

## Words

| Word | Keeps | Gives up | Exceptions |
|---|---|---|---|
| Program | A compiled kind of call | The file that runs, which is the *executable* | `restart --any-program` is an alias. A hidden flag and a request's field keep the name, since executables pass them to each other |
| Witness | What lets the leader check a hinted value | A note of a peer's disk; a vote on a filter's handover | A method between nodes, and a field of the file `filters` |
| Halt | The audit's stop | Any alarm that refuses payments; killing a node in the benchmark | The metric `forewarn_halted` and the alert `ForewarnNodeHalted`, which operators match on. In `crates/evm` a frame still halts, since that is revm's own type |
| Repair | | Replaces *mend* | |

The review advised the other way for "program": *compiled path*, leaving the word to the file. But a program is a tree of paths, and a setting, six metrics, an alarm and an alert already have that sense. The other sense had one flag.

## Pages

`consensus.md` was a protocol, a runbook, a proof and the choice of leader in 5,000 words. Failover and cold starts now have pages, as have overload and the API's timings.

A row of the API's errors said "The same", and three rows had since been put between it and the one that it meant. So it gave error 4100 for a nonce that is far ahead. No check of links or names finds that kind.

## Figures that were taken again

The four examples ran side by side, on eight cores each of a quiet 32-core AMD EPYC machine, six times, at ea3284bb with thin LTO. **The old figures are from other machines, so the columns do not compare the code.** Plain revm, which is the control, took 1.1 to 2 times as long here.

| µs | Old | Of a build before | New median | Range |
|---|---|---|---|---|
| The API, a sync call in each request | 14.5 | 0.2.0 | 15.7 | 15.0-17.3 |
| The API, batches of 100 | 2.9 | 0.2.0 | 3.0 | 3.0-4.2 |
| A payment's cold keys, read | 25 | 0.2.0 | 22 | 20-23 |
| The same, from witnesses | 5.4 | 0.2.0 | 8.8 | 8.0-9.7 |
| Making those witnesses | 64 | 0.2.0 | 53 | 49-57 |
| Applying a write | 0.34 | 0.2.0 | 0.58 | 0.55-0.64 |
| `checkout`: revm; its program | 34.9; 12.5 | 0.2.0 | 42.1; 13.0 | 41-44; 12.6-13.7 |
| `bulk`: revm; its program. The old row left out its lists | 3.7; 2.0 | 0.2.0 | 7.4; 6.5 | 6.8-8.0; 5.8-7.0 |
| `checkout`: revm; with stretches and digests | 24.7; 9.5 | 0.3.0 | 42.1; 17.8 | 40-42; 16.5-18.2 |
| `bundles`: revm; with both | 698; 95 | 0.3.0 | 907; 162 | 891-928; 160-164 |
| `bundles`: a preparer's digests | 77 | 0.3.0 | **297** | 292-347 |

The last row grew far more than the control. It is mostly signatures, so a guess is that this processor lacks the vector instructions for eight at a time. That was not checked.

Cold reads of `checkout`, `bulk`, `banks`, `auction` and `mix` were 6.8, 8, 3.8, 5.5 and 5.8 on 0.1.0. They are now 7.5, 8.3, 5.8, 7.4 and 6.0, in steps of 40,000 payments after a cache was warmed with `checkout` alone, to 72% of its setting.
An idle chain's log grew by 28,354 bytes in 128 s, which is 19 MB a day, where the manual said 17.

The table of each method's time was of 0.5.0 already, but from a crowded machine. A second run on the small chain, on one as crowded, gave each method's disk reads within 10%. **It has not been taken on a quiet machine.**

## Figures that left the manual

| Figure | Of |
|---|---|
| With 20.8 GB of state, one follower under `wrk` with 256 connections answered 38,000 cold `eth_getBalance` a second, and 82,000-86,000 receipts for unknown hashes. From memory it answered 86,000-144,000 receipts a second singly, and 450,000-750,000 in batches of 16 | A build before 0.1.0 |
| A rejoin scanned about 600 MB a second on eight cores | The same |
| The scan for sums took 13 s for 20.8 GB, before it checked the state root. `init` took 8 s of one core for each gigabyte, for nine nodes' sums | 0.4.0 or earlier |
| Where revm took 117 µs for a `ticks` swap, programs covered 99.8%, at 21 on the worker and 9.5 on the executor. `--evict 128` made a `checkout` a third dearer | The same |
