# What "refused" may mean, across failovers

## The problem

A client that hears "refused" may pay again with a new nonce, so a refusal of something that is later applied is a
double payment. Three interleavings produce one. All were found by reasoning, before the code was written.

1. A link resets. The follower forwards again. The leader now has two copies, refuses one for lack of funds, and runs
   the other after the money arrives.
2. The old leader put the transaction in a block that will commit. The new leader is overloaded and refuses the second
   copy at admission.
3. A deposed leader judges on state that is committed but old, and says "insufficient funds" about a payment that its
   successor has receipted.

## Options

Only the chosen ones were built. The rest is reasoned.

| For | Option | Verdict |
|---|---|---|
| 1 | The leader drops a copy whose hash is in flight | A verdict already on its way still answers the wrong copy, so it needs attempt numbers too, and a table on the hot path |
| 1 | Rounds: a gateway numbers each re-forwarding, and a new round withdraws all of the last | Chosen. One atomic flag a transaction, and no table |
| 2 | Reserve room, and refuse beyond it | The reserve can still run out |
| 2 | "Overloaded" is never passed on for a transaction that was forwarded before; the gateway tries again | Chosen until 0.2.0. Four cut-off followers' transactions then shut everyone else out for seconds when they returned |
| 2 | Say "outcome unknown" for such a transaction | Chosen since. The client knows what to do with that, and admission needs no exemption |
| 3 | Send a refusal once the block that it read has committed | Not enough: that block may be long committed |
| 3 | Seal an empty block to carry refusals | A flood of bad transactions would grow the chain |
| 3 | Send it once an entry appended after the verdict has committed: the next block, or a blank entry | Chosen. The simulation plants the weaker rule and catches it |

The nonce is checked before anything else, so a resubmission always gets "nonce too low" from the leader. The gateway
turns that into the original receipt if the ledger has the hash. Ordinary submissions therefore never look a hash up.

## `eth_sendRawTransaction` waits for the commit

Returning the hash on admission would be a few milliseconds sooner, but then "accepted" would rest on uncommitted state,
and the pending nonce would need a pool on every follower. Returning after the commit makes the pending nonce the
committed one. The exception is an early nonce: a client that sends 5 and waits before sending 4 would deadlock, so
the leader says "held" after 25 ms.

## The leader announces itself

A follower learns of a new leader from consensus before that leader has applied its first entry, so forwarding then
would be lost. The sequencer instead announces itself when it is ready, and ten times a second after that. The same
message restarts a round after a broken link, so the gateway needs no timer and knows nothing of consensus.

## A queue that fed on itself

After a power cut of all nine machines near their limit, the leader read 150,000 keys a second and applied nothing for 4.8 s. Its counters showed the
reads that execution never used growing for ten seconds first. The chain, from the code:

1. A queue of 3 s and an early nonce's hold of 5 s passed the gateway's 8 s, after which it takes a verdict for lost and starts a new round.
2. The withdrawn copies stayed in the queue. They were recovered and warmed in full, and only the executor dropped them.
3. The new copies counted as a failover's, so each round renewed the grace in which nothing is refused, and the queue grew.

"One atomic flag a transaction" above was right for safety, and wrong about where to look at the flag.

| Option | Verdict |
|---|---|
| Wait longer than 8 s | Only moves the cliff. Reasoned |
| Skip withdrawn jobs as warmers take them | They would still hold the pipeline's bytes, and count as served. Reasoned |
| **Remove them when the new round comes; give a standing queue no new grace; count the 8 s from "held"** (1644fc9) | Chosen |

A failover under overload, with shuffled nonces beside it, did not bring it back on one machine. Freezing five nodes for 7 s did, in part: `heavy` on `gp3`
with `self`, offered 15,000 a second against a capacity near 8,000. Eight seconds after the thaw, the old leader applied 1,729 and 1,619 in two seconds running.
The new one never applied under 7,212. One run each.
