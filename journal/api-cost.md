# The API's CPU and memory

**Problems.** With one call in each request and three look-ups for each payment, the API was half of a follower's CPU, and its one
thread was full at about 8,000 payments a second. A follower's share of the burst is 7,500. And one batch of calls took a node past
its cache plus 1 GiB, since the budget left out running calls, old blocks and connections.

The machine was shared, at a load of 30-500 on 32 cores. The same binary differed from itself by a quarter, so variants ran side by side.

## CPU

The floor is one `recv` and one `send` for each request, with its share of `epoll` and wake-ups: 7-9 µs over loopback. Hex and
JSON should add under 2. In a real follower's profile, at 116 µs for a payment's four requests, the kernel was 51%, HTTP 16%, tokio 7%,
allocation 6%, parsing 4%, finding the receipt 4%, writing it 3%, Keccak 2% and hex 2%.

µs a payment by `examples/api_costs.rs`: the median of three runs, each the best of ten rounds. Each row adds to the one above.

| | One call | With three look-ups | Batches of 16 | Of 100 |
|---|---|---|---|---|
| hyper (531d55c) | 23.5 | 80 | 4.7 | 4.9 |
| Our own HTTP (0cc64db) | 16.9 | 70 | 4.9 | 6.6 |
| One pass over the JSON, and a smaller future (773827a) | 15.4 | 58 | 4.3 | 4.0 |
| **Blooms' hashes remembered (a665f5d)** | 12.0 | 52 | 3.3 | 2.8 |
| The floor | 7.3 | 30 | 0.6 | 0.3 |

Single runs of the second column ranged over 59-85, 53-73, 58-59 and 44-54. The example has one sender and one contract, which
flatters the last change. Pairs of real four-node clusters agreed with the two before it: 120 and 110 against 95 and 89 with look-ups,
and in batches 15.0 and 38.6 against 12.3 and 30.3. What is left is flat: no function of ours is over 5%.

| Also tried, on the third row | One call | With look-ups | Batches of 16 | Verdict |
|---|---|---|---|---|
| A nap of 200 µs before each sleep, to gather wake-ups | 15.0 | 61 | 4.6 | No gain, and it delays a lone client. One line, not kept |
| Two threads | 18.3 | 59 | 5.5 | Within a fifth, and twice the room. Kept: one thread for four workers |

hyper's cost was mostly cache misses in each connection's state: two buffers, a header map, a channel for the body, and a timer
that is moved twice a request. The price of leaving it is that framing is ours. `httparse` still reads heads, and any request whose
length could be read two ways is refused. io_uring would save the system calls' entry but not TCP, which is most of the kernel's part; reasoned.

## Memory

| What escaped | Now |
|---|---|
| A running call: frames, transient slots, logs, loaded code | Metered every 64 steps, and counted in the budget past 2 MiB |
| A trace, a log page or a call's output, while built and until taken | The same |
| A trace's sixteen helpers, each with an EVM | 2 MiB each, if the budget has it |
| Old blocks | Counted once each while in use. Four large ones are decoded at a time |
| Parsed overrides | Reserved by their text |
| 15,000 idle connections | 39 MiB, from 255: a buffer exists only while it holds something |

Reserving by gas would let one call run at a time, since nearly every call is given the cap. Letting all grow until the budget is full
would fail most of them half way. So growing calls queue for a few lanes while they are still small. Both losers were reasoned.

We expected that to be enough, but half of the peak was the allocator's. Peak resident MiB of a follower with a 64 MiB cache, under eight
kinds of heavy call, trace and read at once, beside 15,000 connections; one run each:

| | Peak |
|---|---|
| Everything counted, to 496 MiB | 988 |
| To 368 MiB (fd7243f) | 995 |
| Forcing mimalloc to purge every 20 ms during large reads (8087e13) | 867 |
| No purge delay, ever | 484 |
| **No purge delay while the node is within 256 MiB of its bound (832cf2a)** | 836 |

Purging on a timer loses a race, we think: freed memory is reused at once for pages that stay nearly empty, on fifty threads. With no delay every large
buffer on the payment path would be faulted in afresh, so that is kept for when the bound is near. The peaks are the kernel's high-water
marks; no cgroup limit was set. Heavy reads were not tried beside a burst of payments.

## Subscriptions

Every log subscription looked through every block, so 2,560 that matched nothing put all feeds 9.7 s behind in 10 s, at 20,000 logs a
second. Now one that has caught up sleeps under its last topic, and each block is looked through once: 15,360 of them leave feeds
0.01 s behind. A block's bloom would not do, since a busy block fills it; reasoned.
