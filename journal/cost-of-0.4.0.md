# What the fixes of 0.4.0 cost

0.3.0 and two later commits were timed alternately, three times each, on an otherwise idle 32-vCPU machine that nine nodes and the generator shared.
[performance.md](earlier-figures.md#one-machine) has the command. The later commit was c39fa7a. No fix was timed alone.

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

## Auditing every block

The commits on either side of the audit's new default were timed in the same way. The first run of 02d3970 met a busy host.
e8d7912 also has fixes to polls, repeats, piles and the log's records, so the audit is the likely cause and was not timed alone.

| | 02d3970 | e8d7912 |
|---|---|---|
| `checkout` at 20,000: p99 | 125, 36, 34 | 99, 115, 108 |
| A follower's CPU for a payment, in µs | 121, 111, 111 | 145, 148, 144 |
| Busy cores, of 32 | 26, 21, 21 | 27, 27, 27 |
| `mix` at 20,000: p99 | 120, 85, 87 | 149, 130, 133 |
| `bulk` at 20,000: p99 | 184, 125, 102 | 190, 219, 274 |
| `checkout` at 40,000: thousands of receipts a second | 26, 30, 31 | 26, 27, 23 |

The machine is then full, and the generator sends late. 7119016 had p99 306, 211 and 204. On one host the two did not differ clearly, and `audit_share = 0.125` gave both 35 to 42.

[The audit now gives way](bugs/H-audit-delays-payments.md), and caf3cf5 was timed against 0.3.0. What remains of its cost, on this machine:

| | 0.3.0 | caf3cf5 |
|---|---|---|
| `checkout` at 20,000: p50 | 23, 22, 22 | 27, 27, 30 |
| Its p99 | 34, 37, 35 | 51, 47, 53 |
| A follower's CPU for a payment, in µs | 111, 103, 103 | 139, 139, 137 |
| The leader's | 185, 176, 176 | 181, 180, 182 |
| Busy cores, of 32 | 21, 19, 20 | 26, 26, 26 |
| `mix` at 20,000: p99 | 83, 81, 86 | 83, 119, 97 |
| `bulk` at 20,000: p99 | 155, 204, 151 | 153, 130, 166 |
| `checkout` at 40,000: thousands of receipts a second | 31, 32, 32 | 27, 25, 26 |

At 20,000 a second it audits about half of the blocks while the load lasts. [Overloads](bugs/T5-scenarios-eased.md) refuse more, and for longer. The bound on the leader's reads for the audit came after that commit, and was not timed alone.

## On a busy host

The same command was run again after the later fixes. The host was busy: the machine waited 78 to 1,888 s of CPU for it in a run, and the generator sent late in every run of 0.4.0. So these are no measure of either version.
0.4.0's runs may also have differed in that two other loads ran after each.

| | 0.3.0 | 0.4.0 |
|---|---|---|
| Cores that other work took meanwhile | 4.6, 1.5, 0 | 16.8, 1.0, 4.4 |
| `checkout` at 20,000: p50 | 65, 29, 23 | Most were not receipted; 40, 345 |
| Its p99 | 157, 68, 58 | The same; 151, 815 |
| A follower's CPU for a payment, in µs | 110, 110, 106 | 304, 132, 124 |
| The leader's | 181, 182, 178 | 357, 179, 183 |
| `mix` at 20,000: p99 | 153, 91, 133 | Some were not receipted; 270, 544 |
| `bulk` at 20,000: p99 | 320, some were not receipted, 221 | Some were not receipted, twice; 406 |
| `checkout` at 40,000: thousands of receipts a second | 21, 21, 29 | 11, 17, 23 |

They do show that 0.4.0, which keeps 26 of the 32 cores busy, has far less room for a neighbour.

A last set, of 9c9eedc, is in [performance.md](earlier-figures.md#one-machine). In its one undisturbed pair, CPU for a payment was as at caf3cf5, but `checkout`'s p99 was 73 against 47 to 53, and `bulk`'s 339 against 130 to 166.
0.3.0's were 37 and 214. One pair cannot tell a later fix's cost from the host's noise.

## The last fixes

So ca87d3c was timed against 4e7115f, which has the last fixes on a payment's path: a smart account's nonces, a flooder's verdicts, and a balancer's stamps. This load sends no stamps. It was `checkout` alone, four times each, alternately.

| | ca87d3c | 4e7115f |
|---|---|---|
| Seconds of CPU that the machine waited for its host | 12, 27, 5, 3 | 1, 54, 1, 1 |
| p50 | 42, 42, 29, 29 | 27, 69, 28, 28 |
| p99 | 125, 93, 55, 50 | 51, 183, 54, 48 |
| The leader's CPU for a payment, in µs | 183, 178, 179, 178 | 177, 180, 177, 177 |
| A follower's | 136, 132, 137, 138 | 138, 128, 139, 138 |

Latency follows the host, and those fixes cost nothing that this can show.

## A flag for retired programs, and numbered pings

Two later fixes touch a payment's path: the look-up of a program reads a flag for a lost `data/retired`, and a WebSocket notes the last pong with each message. So 06475a8 was timed against ef80dc2, with the same load, alternately.
The host was busy in six of the eight runs, so the latencies say little. CPU did not change.

| | 06475a8 | ef80dc2 |
|---|---|---|
| p99, ms | 479, 1,609, 971, 2,169 | 109, 1,480, 1,023, 51 |
| Cores that other work took | 2.8, 5.7, 4.8, 5.8 | 0.7, 3.7, 4.8, 0.0 |
| The leader's CPU for a payment, µs | 179, 195, 181, 180 | 178, 178, 183, 179 |
| The host's CPU for a run, s | 494, 496, 490, 491 | 487, 489, 499, 515 |
