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
