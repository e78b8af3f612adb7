# What the fixes of 0.4.0 cost

0.3.0 and two later commits were timed alternately, three times each, on an otherwise idle 32-vCPU machine that nine nodes and the generator shared.
[performance.md](../docs/performance.md#one-machine) has the command, and the figures of the later commit, c39fa7a. No fix was timed alone.

The earlier commit, 128cefa, has the fixes to admission, costs, hints, the API and the log. It lacks the audit's larger share, the followers' check of old values, and the merges for witnesses.
The first pair of its runs met a busy host.

| | 0.3.0 | 128cefa |
|---|---|---|
| `checkout` at 20,000: p99 | 84, 36, 41 | 56, 37, 36 |
| A follower's CPU for a payment, in µs | 112, 106, 106 | 108, 103, 105 |
| `mix` at 20,000: p99 | 189, 82, 90 | 95, 78, 96 |
| `bulk` at 20,000: p99 | 293, 106, 118 | 132, 151, 143 |
| `checkout` at 40,000: thousands of receipts a second | 23, 33, 30 | 29, 35, 32 |

- **`bulk` is slower.** Its p99 is 159 to 200 ms in c39fa7a, against 119 to 135. The likely cause is that [fewer large calls are warmed at once](bugs/X4-calls-pass-the-memory-bound.md), which bounds memory. That was not shown.
- **A follower takes about 5% more CPU** in c39fa7a, and none more in 128cefa. So that is probably [the audit](bugs/L19-wrong-block-goes-unnoticed.md).
- `checkout` and `mix` moved by less than one build's runs differ.

Not timed: nine machines, a burst on a large state, the second pass through HAProxy, and late turns of the audit after an outage. A tester saw bursts of 200 CREATE2 calls take 0.9 s against 0.1 s, in one run on a busy machine.
