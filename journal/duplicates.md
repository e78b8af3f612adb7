# Equal bytes succeed once

The first half is 0.2.0's design. [The second](#the-block-says-whose-copy-it-holds) replaced it.

**Problem.** ethers caches a nonce for 250 ms, and a payment takes ten. So ten equal payments in a row are signed into three or so
different transactions. We answered each repeat with the old hash, and ethers reported ten success receipts. geth says `already
known` or `nonce too low`, but libraries turn both into advice to sign again, which pays twice when the repeat was a retry. A node
cannot tell the two apart. So the second call must fail, in words that invite nothing.

The hard part is knowing that a call is second. Behind a load balancer the first is at another node, and may be undecided.

| Option | Verdict |
|---|---|
| Fail if this node already has the block | Misses a follower that lags, and every pair that is in flight together |
| Fail if the block's time is before the call came | Clocks may differ by seconds, and a payment takes milliseconds. Misses pairs in flight |
| The leader tells a gateway that its copy was the second | The gateway sees the block first, so every transaction would need a "yours was first", in the hottest protocol |
| Claim the hash with the leader, beside the submission | No delay. But a new leader has no claims, and cannot tell whose copy is in its chain |
| **Claim it first, then submit** | What the leader has committed at the claim is not this call's, with no clock compared across nodes. One more round trip, for the plain call only |

Only the last was built; the others were reasoned.

- A call that is not first still submits, since the first may fail or its node may die. It takes over a claim that was released.
- A call whose leader changed claims again before it answers, because the new leader may have let another be first.
  If a term lies between the two, and the new leader did not make the block, it fails: a leader that is gone may have credited another.
  A fault run found that, once in 2,500 sets of equal sends.
- The error has code 4, which already meant "may be applied: send the same bytes again". A program written for 0.1.0 takes -32000
  for "not applied", and would sign again.
- The sync call keeps its answer. Its receipt is what a retry wants, and viem, which uses it, does not cache nonces.

At 9,000 plain sends a second on four nodes, claims took 4.1-4.9 µs a payment of the leader's API thread, on a starved machine. A
pause of 2 ms between batches bounds the messages, but showed no gain there (4.8 and 4.9, against 4.2 and 4.1 without).

**What remains.** A retry within two seconds gets an error for a payment that was made, though one that names it. Two sync calls
with equal bytes both get the receipt. The window runs from the block's time, so a commit that stalls for over two seconds uses it up.
`tests/clients/retries.test.mjs` loses replies under unmodified viem and ethers.

## The block says whose copy it holds

Claims failed in three ways. Sync calls took no part, so the manual's first example, run ten times at once, gave ten receipts for one payment. A claim died with its leader,
so two plain calls both got the hash across a cut. And the window was measured by block time, so a clock 1.5 s ahead closed it early.

| Option | Verdict |
|---|---|
| Claims for both calls, with better records across a failover | Reasoned. A round trip for every payment, and the records are a second log |
| The leader tells a gateway "yours was applied" | Reasoned. A failover loses the message, so every call in flight would be told "duplicate" about its own payment |
| **The block names each copy's gateway**, by a random number for that run of the node | Chosen. About a byte a transaction, no message, and exact across any failover |

The names are inside the block's hash, although the plan had them outside. The hash already covers the leader's choice of compressed bytes, so it loses nothing, and every stored
byte stays checked.

- Each call has a copy of its own, even beside an equal one at the same node. That removed the *latecomers*, who waited for a verdict newer than themselves.
- A call whose nonce is found used stays in its gateway until that block arrives, since the block may credit it.
- The 2 s run on each node's own monotonic clock, from when it learnt of the commit.

## Passing the credit on

**Problem.** The block credits one gateway. If its call had timed out, or its client had gone, every equal call at another node was told `duplicate`, and none succeeded.

| Option | Verdict |
|---|---|
| The leader credits a copy whose client still waits | Reasoned. The client may go after the block is cut |
| The credited gateway tells the leader of what it could not spend | Reasoned. A repeat can get there first, so the leader would have to know how far each gateway has reported |
| **A gateway with an equal call asks the credited one** | Chosen. Only duplicates pay: two round trips through the leader, which passes the letters on and keeps nothing |

The credited gateway keeps its newest 16,384 unspent credits, and hands each over once. Letters travel in the numbered messages of a round, and are never sent again. So a failure can lose a credit, and cannot double it.

A credit may come to a gateway whose calls have ended meanwhile, and which then keeps it. So each gateway remembers where it sent a credit, and sends later questions after it, on the same ordered path.
Handing it back was rejected by reasoning: the first gateway would have to hold the other questions until it knew, and for ever if the letter were lost.

A question is repeated each 0.5 s while its calls wait. It is denied only if the credit is spent, the leader's link to its holder has broken, or there is no leader.

## Across a restart

**Problem.** A node counted the 2 s afresh at every start, and meanwhile called even an old transaction a duplicate. A fault run (`bench --faults 60 --rate 4000`, seed 305962276) failed on
this in 1 of 200,320 checks: a node that had restarted after disk damage called a payment that it had served 17 s before a duplicate. The judge had excused new processes, which the promise does not.

| Option | Verdict |
|---|---|
| Carry the times across a restart in place | Misses a process that is killed |
| Take no calls for 2 s after a start | Delays new payments, for the sake of a few repeats |
| Hold a repeat until the 2 s have passed, and let it succeed | Two calls that came together could both succeed |
| Go by block time | Trusts a clock again, and says when the block was made, not when this node learnt of it |
| Write each block's time of learning, before it is answered from | A write on every block's path to its answers, and a power cut still loses it |
| **Note the newest block that has been known for 2 s, and give no verdict where that does not decide** | Chosen. No clock, and nothing on a payment's path |

Only the last was built. The note (`node/src/settled.rs`) is true however old it is, so losing it or restoring an old one is safe. It has the block's hash, because a restore uses block numbers again.
A block up to the note gets the original answer. One that came after the node had caught up is new to it, and its own clock decides. Between the two it cannot know, so for 2 s it answers error 4
with the hash and no `duplicate`. That span is about the last 2.25 s before it stopped, and its absence.

The judge's excuse is gone. The simulation keeps when any run of a node first knew each block, and catches the old behaviour as a planted bug.

The same mistake had a second form, found by reading: the times were kept for 32,768 blocks, so a node that caught up by more than that within 2 s forgot what it had long known. They are now kept by the millisecond.

## viem's `sendTransactionSync`

viem 2.58 fetches the receipt after any error 4. So ten equal calls through it return ten receipts, though the node told nine of them "duplicate". The node cannot prevent that. Another code would get through, but
a program written for 0.1.0 would take it for "not applied", and sign again. Holding the error until viem's 5 s are over would fail every honest retry.

A nonce manager keeps equal payments apart only within one process. So the manual's first example puts a random mark in each payment's access list. Equal bytes are then always a retry, whose receipt is the right answer, and a
rival for the nonce gets `nonce too low`, after which signing again is safe. `tests/clients/retries.test.mjs` runs it ten times at once, from one process and from ten.

## A call that lay unread

An independent check found two successes for equal bytes that were sent in one millisecond. The second lay in its socket for over 2 s, at a starved node, and was dated when it
was read. Pausing a node for 2.2 s does the same with no load.

| Option | Verdict |
|---|---|
| The kernel's time of receipt | It is that of the last bytes read, so a WebSocket's earlier calls look young. It also uses the clock that may be wrong. Reasoned |
| Count the 2 s only while the node runs | It misses a connection that is full, and calls a late retry a duplicate. Reasoned |
| **The earliest that the bytes can have come** | Chosen. That is when their socket was last empty, or when it was seen to become readable, or the start of a hold-up of the whole server |

A request is dated by its beginning. Dating it by its last bytes was tried first: a repeat whose end came 2.4 s after its start then succeeded, and a full socket can hold an end back.

Where the earliest and the latest time give different answers, the call gets neither. A hold-up of under 150 ms is not noticed, and is then like so much delay in the network, which no node can see.

The judge had looked for that answer by its first words, which were then changed. So it checked nothing, and its own test used the old words too.

**The first version doubted for too long.** For 500 ms after a hold-up it took every call to be as old as that, so as to cover the queue of new connections, and a second hold-up in that time continued the first.
A fault test then had a late retry told `undated` by a node that had been running for 0.3 s. The queue now keeps its own date, as a socket does, and the general doubt lasts 150 ms.
