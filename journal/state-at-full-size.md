# The state at full size

**Problem.** At 1.5 billion slots four things went wrong that small states never showed. The default cache failed after a day, with no warning. The genesis
took as much room again as the state. One bad file cost a copy of the whole store. And `bench` took ten minutes to start.

## A state that outgrows its cache

| Option for the warning | Verdict |
|---|---|
| A fixed share of the limit | Gives years at one rate of growth and hours at another. Kept as a second condition, at three quarters |
| The trend of the store's size, in the node or by `predict_linear` | The size doubles and halves with merges although the state does not grow. Reasoned |
| **Entries made less entries deleted, from the blocks' write sets, over the last day** | Exact and free. A day's total hides a peak, and needs no file |

| Option for the index | Verdict |
|---|---|
| Take its excess from the cache's entries | Moves the cliff from 256 to about 600 times the cache. Reasoned |
| Page it from the disk | A second read for every key, and reads are the scarce thing. Reasoned |
| **Keep every nth fence, and read n pages** | Still one operation. The offline reader did this already, so both now share `Fences` |

Four nodes, 2.5 GB of state with 30 million wallets, a 7 MiB cache (345 to 1), 32,000 transfers, one run each:

| | Runs | The leader's reads for a cold key | `forewarn_store_extra_reads` |
|---|---|---|---|
| Before | 4 | 2.26 | 3.0, or one for each newer run |
| After | 6 | 1.00 | 0 |

Neither has witnesses at that ratio. They used to end at 6 KiB a bucket. Now the leader asks until 12 KiB, and followers leave out those of over 4 KiB, so the share falls by degrees.

## A bad file

No peer has the file, since nodes merge at different moments.

| Option | Verdict |
|---|---|
| Make all nodes cut the same files | They would all merge at once, which the random widths exist to avoid. Reasoned |
| The donor scans the range and streams its entries | A new call, and the range is then of another block than the rest, so the log must be applied to half a store. Reasoned |
| **A graft: the donor's parts over the sound ones** | Only manifests are read. The protocol, the recovery machine and the check against the state root are unchanged |

My first plan applied the log to bring the sound parts up to the donor's block. The donor's newest runs already hold those writes, so they are taken instead. The same rule covers a lost
flushed run, which spans all prefixes but few blocks.

The trap is deletion. The oldest run drops its marks of deleted keys, so it cannot hide an older value beneath it. Hence a lost part may take the older parts under it along, and a donor
whose oldest run is newer than the store gives a whole copy. A graft that fails the check is followed by a whole copy too. The check still scans the whole state on the node itself.

## The genesis

It is history, and goes when the log's first blocks do. Its folder becomes a *hollow* store, which every listing, offer and scrub takes for a whole one with no files, and which cannot be opened.
An empty store would have been simpler, and would have answered "absent" for every key. With no archive it stays.

## `bench`

It took any chain with a block for a used one, and read all nonces. It now compares the head's state root with the genesis's. On 30 million wallets it starts in 9 s on a busy 32-core machine,
nearly all of it deriving their addresses.

## `checkout` on 30 million wallets

78 GB against 20 did not fit the disk, so both were cut to a ninth, with a cache of a twentieth. Four nodes ran 5,000 a second for 40 s with a full cache and `io2`, alternately, three times each. The machine was full of other work, so only CPU and reads can be compared.

| | 1.5 million wallets, 2.3 GB | 30 million, 8.7 GB |
|---|---|---|
| The leader's µs for a payment | 184, 194, 195 | 178, 158, 207 |
| A follower's | 180, 191, 190 | 168, 149, 193 |
| Cold reads | 10.4, 10.2, 10.4 | 7.7, 7.7, 7.7 |

The larger state costs no more. But that flatters it: the smaller cache holds fewer of the keys that both share (reasoned), and no run was long enough to rewrite the oldest run. **The rates were not compared.**
`bench` was ready to pay on the larger state within about 15 s, with its nodes' start.

## Sums and a trimmed log

Saved sums need the blocks since they were saved. Once nodes trimmed, a start waited for dropped blocks for ever, with no witnesses. Now the floor waits for the sums, which are saved again when it asks.
Sums whose blocks cannot be read for 10 s, as after a rejoin, are made by a scan.
