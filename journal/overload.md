# One overload rule

This is 0.2.0's. [Windows](windows.md) replaced its weights, exemptions and offers, and kept its meter.

## The problem

Release 0.1.0 counted jobs, in four controllers that fed one another, and knew nothing of senders until the executor. On `banks` at 20,000 a
second it refused 0.4%, and 47% got a hash but no receipt: one refusal stranded a busy sender's later nonces, which were held, acknowledged
and then expired. A thousand transactions of 16 million gas counted as a thousand jobs, and stopped everyone for three minutes.

## Who decides

| Option | Verdict |
|---|---|
| Each follower keeps in flight what was completed for it in the last 100 ms, and sheds the rest | Reasoned, and nearly built: it is self-clocking and needs no message. But one sender's nonces pass through eight followers. One of them refuses n while another has given the hash of n+1 |
| The same, and a follower asks the leader before it sheds | Reasoned. It is safe, but two places then decide, and the later nonces are warmed in full before they are refused |
| Send each sender to one home follower | Reasoned. One more hop, and one more thing to fail over |
| Always offer first, and work only once admitted | Reasoned. A round trip and two batching delays for every payment, 12 ms across sites |
| **The leader decides everything. Followers offer first only while it is near its limit** | Chosen. An offer is 30 bytes, and the same rule judges an offer or a whole transaction |

## The rule

`backlog + the sender's share <= capacity x 100 ms + credit`. That is the dynamic threshold of shared-buffer switches: it needs no list of
active senders, and one sender alone can take half.

- **Capacity is not throughput.** A ledger that is offered 1,000 a second completes 1,000, and would refuse a run of 1,000 nonces. So the
  estimate rises with any higher rate, and falls only while a queue stands.
- **A trip is not a queue.** An admitted offer counts in the backlog while its follower makes the hint. At first that trip came out of the
  100 ms. With a trip of 120 ms the leader stood idle, took that for a lower capacity, and admitted still less: 260 receipts a second
  where it could do 2,000, in the pipeline's own test. What a trip takes over 25 ms is now allowed on top.
- **Only the leader's own queue counts as standing.** Held jobs and a slow follower's lapsed offers also fill the backlog. Taken for a queue, they lowered
  the limit, which lowered the rate, which lowered the limit (c91492a).
- **Credit is kept in weight from the last calm.** In a stall the rate falls to nothing, and seconds of nothing are no credit.
- **A gap counts in the share.** A run spread over eight followers arrives as nonces 0, 8, 16 ... first. Each one below the highest must
  then be admitted, so admitting 125 would commit the leader to 1,000.
- **What waits for its sender or its contract leaves the backlog.** Otherwise a flood of gaps, or one serial contract, would be everyone's overload.
- **Large transactions have a meter of their own.** With one meter, wide transactions that are 35 times a payment's weight and 600 times its
  cost would fill it, and payments would be refused as it wavered (reasoned).
- **Weight comes from the gas limit**, which is known before any work and bounds time, reads and logs. It is crude, but the completed rate is in
  the same units, so only changes of the mix are misjudged, and only for a few samples.

## Senders that sign ahead

`bulk` showed that a correct rule can still do nothing useful. It has one large transaction in 50 nonces, and its senders send each refused one
again on a timer of its own, of up to 640 ms. These are five nodes on one busy machine, with `gp3` and no witnesses, where about 11,000 a second fit.

| The leader | Offered | Receipts a second | Reads a payment | When the load fell to 5,000 |
|---|---|---|---|---|
| Refused all that a sender had held for 250 ms, if it had refused any later nonce | 40,000 | 606 | 132 | 304 a second, with no end in sight |
| Keeps them, and their packs, while the nonce that they wait for is only queued. Assumes a quarter of the capacity for large ones | 25,000 | 2,099 | 14 | Served after 5 s |
| And holds them for a sender that is seen to send again, up to 1,024 nonces beyond its lowest | 25,000 | 10,643 | 6.9 | Served after 1 s |
| The same, but through the sync call, in batches of 16 | 25,000 | 770 | 46 | Still refusing after 6 s |
| And the API offers a refused call again while its batch waits | 25,000 | 11,339 | 6.9 | Served after 2 s |

The first three used the plain call. A batch is answered whole, so with the sync call the news of a refusal waited for a held call beside it, which
waited for a nonce in another batch. I had reasoned that such waits form no cycle. They do not, but their chains outlasted every timeout.

## Rounds

[Rounds](forwarding.md) stay, but each side now numbers its messages. A gateway used to find a lost verdict by a timer of 8 s, and scanned
everything ten times a second to do so; that timer caused the recorded standstill. A new round offers everything and makes its hints again,
so a new leader with a cold cache gets witnesses, and the gateway stores no hints.

The simulation found one thing in its first hundred seeds with a real gateway. A client that sent the same bytes again was joined to the copy
in flight, and could get a verdict that was older than its own submission. The docs had excused that. Such a client now waits for a verdict of
its own.
