# From the cut to the receipt

**Problem.** In 0.2.0, at 40,000 `checkout` a second, a payment took 45 ms from its block's opening to its follower's reply, and 30 more in hinting. Little of that was work. The
block waited for one sealer, then for its slowest relay; the news of its commit waited behind the next block; and the follower then waited for its own disk.

## What was changed

| Change | Instead of | Why |
|---|---|---|
| A *herald* decodes a block on arrival, and answers at the commit (14f3a13) | The applier answers | Five durable copies are the promise, and this node's need not be one. Its reads wait until it has applied what it has answered from |
| The news of a commit takes the control link (22ec147) | The blocks' link | A block of a burst holds that link for milliseconds |
| A copy for everyone up to 100 MB/s (132e5d8) | Always relaying | It saves a hop while the leader has room |
| Past that, pieces and a spare, of which any one can be missed (132e5d8) | A piece for each relay, and a repair after 15 ms | One slow relay held up every block that it touched |
| Helpers take the lattice and the receipts' root (4bafec3) | One thread for a block | Both are independent of the rest |
| A link acknowledges every second small message (07415de) | Each | In a tunnel an acknowledgement costs the sender as much as its message |

## What each gains by itself

Each was turned off alone, in one build, on nine calm machines 3 ms apart. Cells are one run of 7 s, in ms. Two runs of one setting differ by about 1 ms at p50, and by 10 at p99.

| | 20,000: p50 | 40,000: p50 | The stage that moved, at 20,000 |
|---|---|---|---|
| All on | 22.4 | 32.7 | |
| No herald | 23.0 | 33.9 | |
| No copies | 23.1 | 31.8 | Replicating 5.2 against 4.6. The leader's CPU was 114 µs against 124 |
| No helpers | 23.2 | 32.7 | Sealing 1.6 against 1.2; at 66,000 a second, 9.0 against 6.2 |
| A hinter takes 128 at a time, and wakes another at 32 | 25.1 | 38.1 | Waiting for the hint, 8.1 against 5.4 |

So on calm machines only [spreading the hinters](windows.md#forward-first) is clearly outside the noise. The herald is for a follower whose disk or applier is behind, and the spare piece for a slow relay.
The spare piece, the commit's link and the acknowledgements were not timed apart.

## Why p50 is not 18 ms

| Tried at 20,000 a second | p50 | The leader's µs |
|---|---|---|
| Blocks of 2 ms, not 4, and half the pause between a gateway's messages | 21.7 | 141 |
| And naps of 120 µs, and hinters that wake each other at 2 | 21.4 | 139 |
| No hints at all, as if the leader never waited for one (`self`) | 26.0, in a run that began cold | 194 |

A millisecond for an eighth more CPU was not kept. The leader's own reads took it 11-12 ms, where waiting for the hint and checking it take 7.

Three round trips are 9 ms of the 22: client to follower, follower to leader, and leader to a majority. The hint's three levels of reads need 1.5 and take 5.4, with its wait for the next message. The generator's
tick and the wait for the rest of a batch are 2. Beginning to send a block while it is sealed was not built: at this rate it could save 1 ms at most.

## A mistake that the herald made

It took the entries on a deposed leader's disk for the committed ones that were about to replace them. A review with aimed faults met that as a crash, and it could have given a false receipt (cd33ca1).
