# Feeds that resume

**Problem.** One rolling restart cost merchants 13% of 20 s of their WebSocket events. Filters and the joining of a query to a subscription both guess from a socket what a client has read, and each has open cases.

## Who keeps the cursor

| Option | |
|---|---|
| Named consumers in the cluster's state, with acknowledgements | An entry in the log for each acknowledgement, and still a repeat if the client fails between its own commit and that |
| Hand subscriptions to another node, as filters are handed over | More guessing, and nothing for a crash |
| **The client names its last event** | No state on a node. It is exact if the client stores it with the event's effect |

A subscription with a cursor takes no part in the joining. Polling needed only `endCursor`, since `nextCursor` must be null at the end.

For `export`, a cursor file beside standard output would repeat lines after a kill between the two writes. So the output's own last line is the cursor.

## Matching

Subscriptions used to sleep under one term. A sleeper that woke looked through its whole block three times, and through every later block until it had caught up. So a thread that fell behind had more to do, and stayed behind.

Now a subscription stays filed, under a hash of all the fields that it fixes, and is handed the transactions that match. Filing under one term was rejected, since a thousand filters with one event and different contracts would be scanned for each log.
A subscription keeps 32 such leads. Past that its last becomes a range for the index, which is also how its past is found.

16,000 subscriptions on 125 sockets, and 160 blocks of 100 logs, one for each, committed back to back. Three alternate runs, on a machine five times oversubscribed:

| The feeds' thread | Before | Now |
|---|---|---|
| µs of CPU for an event | 136, 166, 122 | 11, 13, 12 |

So 20,000 events a second take a quarter of that thread. On a cluster at 1,500 `checkout`s a second, 16,000 wallets on one node heard every transfer once, at 11 µs each. `bench --subscribers` times the full rate.

## Export

Four fetchers took 32 blocks each, so near the head one did all the work. Now eight take blocks in turn, and each simply asks for its next: a node holds that call until the block comes.
On that machine, with blocks of 14 payments, a payment cost the node 37 µs on two threads and the command 56 on eight. As logs it cost 13 and 9, in turn. It was not timed against a chain at full load.

Later it was timed from ten seconds behind a chain that was offered 4,000 payments a second, which was all that a machine five times oversubscribed would carry. One run of each:

| | Payments a second, to the chain's | Caught up after | CPU for a payment: the node's, the command's |
|---|---|---|---|
| Logs | 13,293 to 4,242 | 4 s | 3 µs, 13 µs, in turn |
| Blocks | 4,509 to 3,439 | 37 s | 23 µs, 54 µs on eight threads |

The CPU is of another chain, with blocks of 21. By CPU both pass 20,000 a second. Blocks are held back by round trips, which took milliseconds there: two for each block, and eight blocks at once.
By that count an export falls behind 250 blocks a second once a round trip takes 16 ms.

Now as many blocks are in flight as were written in the last second, from 8 to 128, which moves that limit to 250 ms. Against a stand-in that takes 100 ms for each call, its test sees over 50 calls under way.
A fixed 128 was rejected by reasoning: on an idle chain each is a read of the quota every second, and huge blocks would fill the memory. So was a batch of blocks, which at the head waits for its last.

## One client's wide subscriptions

The matcher tested each log against each subscription under its key. For 4,096 subscriptions to every log, at 40,000 logs a second, that is 160 million tests a second. Their feeds then stood in one queue with everybody's.

Now a block notes a span of transactions for each key, and tells each subscription once. A client's feeds queue at a lock of their own, whose holder yields after 0.5 ms.
A matcher or a thread for each client was rejected by reasoning, since each would look through every block.
