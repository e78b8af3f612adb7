# A follower that was far behind went on taking payments

Status: fixed

**Found** on nine machines. A follower that was robbed of CPU fell 10 s behind at 40,000 a second, and 39,555 calls timed out. In a later run one or two slow followers were 4-8 s behind at every high rate.

**Cause.** A gateway answers a call when it learns of the call's block, and nothing asked how late it was learning. `/health` did fail, but the node forwarded whatever still came, and each such payment was applied with its outcome unknown.

**Fix.** The leader's beacon names its head. A gateway that has yet to learn of a head from 2 s ago turns calls away before it checks them, with error 5, and fails `/health`. A balancer that sends `Forewarn-Request` gets HTTP 503, and tries another node.

| Another sign | Why not |
|---|---|
| The age of the oldest call | A gap in nonces, or a stall of the cluster, is as slow through every node |
| The newest block's time | The same for a stall, and it needs the clocks |
| The lag that `/health` has | It comes by the link for consensus, which may be what is late. And it counts blocks that are not applied, though they may have been answered |

**Tests.** `a_gateway_that_is_far_behind_turns_calls_away_at_once_until_it_has_caught_up` in `pipeline/tests/pipeline/answers.rs` failed without the rule. `rpc/tests/api/balancer.rs` has `/health` and the 503.

On five real nodes, `checkout` ran at 4,000 a second for 30 s, while one follower was stopped for 190 ms in every 200. Each is one run, at a load average of 200-300. No answer was wrong.

| | Timed out | Refused | p99 of receipts, ms |
|---|---|---|---|
| Before | 12,901 | 0 | 9,500 |
| After | 0 | 18,853, with p50 155 ms | 3,407 |
| After, with `--balanced` | 0 | 6, for a nonce too high | 3,988 |

**Left.** Calls that it took in its first 2 s behind still wait until it learns of their blocks, and time out if it never does. A change of leader starts the 2 s again.
