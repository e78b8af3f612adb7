# The door, and the queue that the leader cannot see

## The problem

Offered eight times its capacity, 0.6.0 gave half of its best rate or less, and went on refusing after the load had fallen. A follower recovered each call's sender, in 43 µs, before the leader could refuse it.
That starved the hints of the calls that were admitted, the leader read for itself and slowed down, and resends kept it there.

Apart from that, a follower whose API threads were short of CPU let finished receipts wait for over a second, and refused nothing. Only the leader refused, and it cannot see that queue.

## Who is turned away before its sender is known

| Option | Verdict |
|---|---|
| Hinters above checkers, and 400 KB of unchecked calls | Tried before this: 97-103% of the best rate. But a node may lack the right to raise a thread, the hinters then starve the API, and 400 KB refuses a calm burst of a thousand calls |
| Followers refuse at random, by the share that the leader refuses | Tried before this: 71%. It also refuses honest payments for one sender's flood, and a busy sender's lowest nonce as often as its highest |
| Remember senders by hash, and nothing else | Tried before this: 78%. A resend through a balancer meets the same follower once in eight times |
| A rate for each follower, from its last receipts | Reasoned. It needs a period, and a batch of 100 can be several periods' worth. After a stall it has to guess again |
| Only the CPU that admitted work leaves | Reasoned. Followers with cores to spare would send the leader ten times what it takes, and its one thread would spend itself on refusals |
| **A budget of the leader's refusals, shared among flows** | Chosen. A call gets in for each that ends, so it follows the leader's speed with no estimate. A flow that the leader does not refuse is never touched |

The leader still decides, by sender. So that the door cannot undo that, a refusal counts against a flow only if its sender was not just refused too. A busy sender's runs are therefore never rationed, and still cost a
recovery each. When a follower lacks the CPU for that, its queue takes the lowest nonces first, as every other follower's does.

**Wrong guess.** Flows were first told apart by the address called, unless the gas limit was small. Plain transfers with a generous limit then fell into all 256 flows, each with one call in flight. In the pipeline's test
an honest flow shared a place with one of them and got 4% of its calls in, and half of all calls were refused for 0.3 s after the flood. The selector has neither fault.

**Wrong guess.** A gateway first earned refusals by its own calls alone. One whose batch was refused whole then had a debt and no income, and in the same test it turned calls away for 0.4 s after the flood,
beside an idle leader. Half is now earned by the whole cluster's transactions, and nothing is rationed while the leader has under 10 ms of work.

In 0.6.0 nearly every batch of a flood had a refusal, so the leader let none of its calls wait at a gap. A rationed batch often has none, and one such call would keep its receipts for 5 s. So it is treated alike.

Late hints hold new calls back only while the leader is wary. With no queue there, a payment without its hint is worth more than a refusal.

## When the API counts as behind

| Option | Verdict |
|---|---|
| Refuse while any verdict has waited 20 ms | Tried before this, and it helped. But one client that does not read its replies makes such a verdict, and so does any pause of the machine |
| A higher priority for the API | Tried before this. It did not help |
| **A probe from outside the runtime, which must be late behind 128 calls, many times in a row** | Chosen. It waits where a receipt does, and no client can hold it up but by load |

**Wrong guess.** Payments were first refused once the wait had stopped falling. A burst of 0.6 s of work has two equal humps, its requests and then its receipts, so a model of one thread refused 840 payments after it. The wait must now have grown by half, or have lasted a second.

A follower that refuses for this takes one of the two places that starved followers have for failing `/health`, and does not use it while more nodes are strained than that. It needs no new message.

## What it gains, and what is missed

Nine nodes and the senders shared 32 cores, with `checkout` on 1 GB, builds without LTO, and senders that try three times. The best rate before the change was 22,100 a second. An overload lasted 10 s, on a leader that had just begun.
The two builds ran in turn. The host took little from the first pair of each kind, and about half of the CPU from the others, which had late payments even before their overload. No answer was wrong.

| Offered | Host | Receipts a second, before; after | p99 of receipts, s | Refused for the leader's backlog, thousands | Checkers' CPU, s | The usual p99 again |
|---|---|---|---|---|---|---|
| Ten times, in batches | Quiet | 8,500; 13,800 | 7.9; 4.1 | 3,408; 179 | 197; 54 | Not in 8 s; after 3 s |
| | Busy | 1,600; 6,400 | 14.6; 10.8 | 3,797; 152 | 268; 37 | Neither |
| | Busy | 1,600; 3,600 | 13.8; 11.5 | 3,388; 265 | 238; 37 | Neither |
| Twice, in single calls | Quiet | 20,000; 21,700 | 11.5; 13.9 | 147; 53 | 73; 68 | Neither |
| | Busy | 4,900; 7,300 | 15.7; 15.0 | 374; 37 | 76; 54 | Neither |

**The targets are missed.** Batches get 62% of the best rate, where 90% is wanted. Receipts and refusals take seconds, and calls time out: 62 after the change and 26 before, in the first row.

- **Rationing gives the gain.** Without it the leader refused 2.2 million again, and checkers took 163 s, in one busy run.
- **Holding calls back for hints showed nothing** in one busy run: 5,800 a second without it, and 3,600-6,400 with it. The memory of senders was not measured by itself.
- **The API's bound was not shown on a cluster.** Single calls never set it off. They waited in the generator, which sent up to 14 s late, probably for want of connections.
- **The leader still admits seconds of work.** Its credit is reckoned in an assumed 40,000 a second. In the first row a payment was queued there for 0.4 s on average, and four nodes on four cores held 7-10 s.
  Even where that figure is right, a credit of 0.3 s lets over 1% of a 30 s overload's receipts take more than 300 ms (reasoned).
- **The senders compete for the cores.** In the first row they sent 443,000 tries a second, up to 1.3 s late.
- The leader still read 3.2 values a payment for itself, against 3.3. The cause was not measured.

**A wrong answer came with it.** Look-ups that libraries make after a payment were refused like any other, so a payment that was made could be reported as failed. The API already spared those when its memory was full, and this overlooked that.
