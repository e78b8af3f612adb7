# Senders that are far ahead of themselves

## The problem

With [windows](windows.md), a job behind a missing nonce was hinted, warmed and held with its pack, and the rule counted packs against far nonces. A bank that was
catching up so got itself refused. `bulk` in overload wasted 22% of its reads on packs that went stale. Over one WebSocket it collapsed: a window that emptied forgot its
sender's nonce, so the leader warmed 25,000 transactions a second only to find them too high.

## The design

- **A job over 256 nonces behind a gap is parked** as it came. Its hint is asked for once the gap is near. A sender's parked jobs return 25 ms of work at a time:
  all at once they were an overload of their own, and the bank had a new gap.
- **The leader looks up a sender's nonce** when its window gets a second job.
- **Missing nonces weigh by what is offered:** nothing on an idle leader, and three times from twice its capacity, or while the backlog stays full.
- **A job that is held behind the leader's own queue stays in the backlog.** When lists were the limit, the payments behind them left it, and 50 MB of packs piled up.
- **An old estimate of the capacity fades.** Costs differ between workloads, and a limit that `bulk` had left behind let `mix` queue for 2 s.
- **A refusal for load ends its batch's waits at any gap.** A batch is answered whole, so a refusal hid behind a call that waited for another hidden refusal. Each link cost the client's delay.

## Figures

Nine machines, whose leader's speed varied between runs. Each is one run. "Before" has LTO, which is worth about 10% of the leader's CPU, and "after" has none. For the WebSocket,
`flood` and the quickest bank, a full backlog did not yet count as overload, and only parked calls were refused with their batch.

| Run | Before | After |
|---|---|---|
| `bulk`, 100,000 a second for 8 s: receipts a second | 44,100 | 49,400. Before a full backlog counted as overload, 36,700 and 35,100 |
| Reads wasted; p99 of refusals, ms | 22%; 87 | 7%; 39 |
| `bulk` over one WebSocket: receipts a second | 14,600 | 21,600, offered half as much |
| `flood`: the others' p99, ms | 156, on another day | 78, and 72 with a far nonce |
| `bank`, 100 ms: its slowest payment, ms | | 105 |
| `bank`, 600 ms | 1,535, on another day | **p99 1,440, with 218 of 3,022 refused**. Two earlier forms: 3,400 and 2,100, with 8 and 298 |
| `bank`, 3 s | Never served | **2,590**, with none refused. An earlier form, with all traffic over WebSockets: 1,757 |

## What failed

| Design | Result |
|---|---|
| Counting a job as completed when it is held, and weighing far nonces by offered work times the backlog | The estimate of the capacity rose to four times the truth. One WebSocket still gave 14,500 |
| Holding hints back while the link to the leader is behind | 21,200 a second over one WebSocket, against 24,600 without. Removed |
| A budget for each sender's rate, against floods | Not needed: the others' p99 was 66 without it, and 51-73 with. A flood moves one stride for each round trip of its client |
| Strides of 128 | 28,300 a second, on a new chain |
| Counting packs as backlog | On one machine the leader idled and refused, since packs behind gaps are no work |

The gateway also has three times as many checkers now. What that gains alone was not measured.

## Left

- **64 connections in batches of 16** hold 1,024 calls, and a batch takes 37 ms, which makes 27,800 a second. The leader refuses nothing, and uses 2.4 of its 8 cores. 45,000 needs 23 ms.
- **One WebSocket** puts all checking, hinting and answering on one follower, which skips most hints. Its batches mix senders, so p99 of refusals is 2 s, and service is not back in a
  second. Passing hints to other followers was not built.
- **`bank`'s overload outlasts its phase.** `mix` at 160,000 a second over HTTP uses up the generator's connections, and its other senders then resend 40,000-80,000 a second for 2 s.
  The leader is still pressed, and refuses the bank's far nonces.
- **`bulk` on a machine that others keep far beyond busy** used 46% and 94% of its disk in two runs, against 96% twice before. Its clients ran out of connections.
- A bank on HTTP that resends after 3 s needs about 5,000 connections to catch up, with any ledger. With 2,285 it filled them with calls that waited for its next one.
