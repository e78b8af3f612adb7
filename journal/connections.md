# A waiting payment holds up nothing on its connection

**Problem.** A send call now waits up to 5 s for an earlier nonce, and a sender may have 16,384 waiting. The missing one may be behind them on the same
connection. A WebSocket stopped reading at 1,024 calls, and HTTP read one request at a time. And a socket that closed dropped the calls that it had read:
5 of 250 payments were applied.

## What stops a connection from being read

| Option | Verdict |
|---|---|
| A higher limit for all calls | A flood of reads would then be refused, where waiting served it well. And several senders share a socket, so no figure is enough (reasoned) |
| Refuse past a limit for each socket | The missing nonce is refused too (reasoned) |
| **Only requests without a payment count** | Kept. Payments are bounded by the node's budget, and by the leader, who knows the nonces |

A request is sorted by a search for the method's name, before it is parsed. One that merely mentions it is still held to the budget.

Pipelined HTTP must answer in order, so replies pile up behind a payment that waits. It has a limit of two windows. Only payments run before their turn,
so a read still sees the payment before it, and a connection has one read's result in memory at a time. A request that is alone takes none of that path.

## One write for many replies

Each reply was a system call, on one thread for each socket. Now both protocols share an outbox, which copies small replies together. A connection's
task takes 128 requests and 128 answers a turn, and then yields. Tokio's own budget is switched off meanwhile: once it is spent, every call that is due
is polled only to be put off, which is quadratic with thousands waiting.

On a swamped machine (`examples/api_costs.rs`, with the cluster played by a timer) a call over one WebSocket takes 5.1 µs, or 4.8 when half are refused. So one
socket carries about 200,000 a second. A lone HTTP request took 15.3 µs against a floor of 7.4, where the manual had 14.5 against 8.1.

## Closing

However a connection ends, its calls run on, and the outbox drops what it cannot write. The closing frame follows the replies, even when the client closed
first. That delays the echo by the slowest call, but is one path where there would be two.

A subscription on a node that is cut off, removed or stuck was silent for ever. We could have asked the node's status for each cause. But an idle chain makes a
block each second, so ten seconds without one covers them all, and those that we have not thought of. Polled filters are left alone: their cursor loses
nothing, and ethers stops polling after an error.

## Fuzzing against hyper

`fuzz/targets/http.rs` gives both servers the same bytes. In its first minute it found two faults of ours. A bare CR before a request was skipped or refused,
depending on where the packets were cut. And we served targets that are no URI. Neither moved the end of a body. Eight million more inputs found nothing.
