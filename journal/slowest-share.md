# Every block waits for its slowest share

## The problem

[On nine machines](checks-on-nine-machines.md) a block took 16-47 ms from its proposal until it was shown, where 0.4.0 took 4-10. Reading the code and those runs' metrics gave six causes:

1. Votes and stand-ins' orders went through threads at a hinter's priority, at both ends. Checks ran no sooner than the API.
2. A stand-in came after 40 ms at the least. So any shorter pause of any follower was everybody's.
3. The lead had moved to a node with clients. Its eighth of each block had no hints, and all of it went to **one** follower, mixed into that one's own pieces.
4. A piece had up to 32 transactions, or 2.6 ms, and the roots of a whole block were one piece.
5. The roots and the leader's transactions went to slow machines as often as to quick ones.
6. A thawed follower was named for its clients' backlog while it was still seconds behind.

## What was built

- `bench --budget` splits the wait along each block's last vote, and names who came last.
- Votes have the links' priority, and checks go before the API.
- A piece has up to 12 hinted transactions. Those that must read have threads of their own. The tries are a piece, and so is each 2,048 writes of the lattice, whose sums add up in any order.
- The leader ranks followers by their votes' times. The quicker half share the roots and all *stray* transactions: its own, and those of a follower that is absent or over 32 blocks behind.
- A share is raced after twice the usual time, from 8 ms. Its checker's further shares are raced at once, until it passes one. An order that overtakes its block waits for it.
- A race that the stand-in wins within 20 ms does not count against the budget of one share in eight.

## The second round of replication stays

It is 4.6-6.6 ms of the wait. Suppose that all nodes lose power, with a minority of disks, just after a block is shown. The next leader must not withdraw that block, and must withdraw a wrong one that was not shown.
So "it has passed" must be on a majority's disks before the block is shown, and cannot be written before the last check ends. That is one sync and one exchange after the check, under any design.
Without it a cluster must halt in such cases, as [the model check](verified-position.md) found. Sending votes and acknowledgements to all would save two hops, for 56 messages of each kind a block. It was not built.

## The model

`check/tests/machines.rs` runs the real tally and the real deal against nine machines. A sound one gives checks three cores, and pauses once a second for 5-40 ms. A slow one has 0.8 cores and ten pauses,
and a starved one 0.1. The leader has clients. It knows nothing of priorities or pieces, and its prices are guesses. Mean / p99 in ms from proposal to the last vote, then µs of checks for each transaction:

| | Before | After |
|---|---|---|
| All sound, 20,000 a second | 11 / 38, 96 | 8 / 16, 101 |
| 60,000 | 14 / 41, 96 | 11 / 26, 102 |
| 120,000 | 20 / 49, 96 | 16 / 40, 103 |
| Two slow, 20,000 | 16 / 46, 101 | 9 / 16, 113 |
| 60,000 | 26 / 53, 111 | 14 / 27, 116 |
| 120,000, which is more than they can check | 144 / 323, 120 | **176** / 209, 143 |
| One frozen for 3 s and thawed, 40,000 | 16 / 46, 110 | 11 / 31, 115 |
| Four | 40 / 478, 148 | 33 / **313**, 162 |
| One starved, 40,000 | 29 / 53, 117 | 11 / 32, 121 |
| Four | 391 / 982, 121 | 16 / 46, 181 |
| All slow, 30,000 | 54 / 122, 100 | 36 / 69, 121 |

Each part by itself, in a draft whose budget was a plain one share in four:

| The draft, but | Two slow, 60,000 | One starved | Four thawed | Four starved |
|---|---|---|---|---|
| Unchanged | 14 / 30 | 11 / 32 | 32 / 286 | 332 / 1,023 |
| No ranking | 36 / 57 | 11 / 32 | 32 / 292 | 426 / 1,025 |
| No race at once after a stall | 19 / 30 | 23 / 46 | 33 / 307 | 327 / 1,025 |
| A follower that is behind keeps its transactions | 14 / 30 | 11 / 32 | 43 / 555 | 332 / 1,023 |
| Three times the usual time, not two | 16 / 37 | 12 / 40 | 32 / 285 | 407 / 1,050 |
| One and a half times | 13 / 25 | 11 / 28 | 32 / 307 | 356 / 1,023 |
| A budget of one in eight | 16 / 47 | 41 / 69 | 32 / 311 | 483 / 1,036 |
| One in two | 14 / 30 | 11 / 32 | 31 / 285 | 15 / 58 |

One and a half times was rejected, since it raced sound followers: 113 µs for 102.

## What went wrong

- **Racing a steadily slow follower's shares from the start** gained nothing: 14.1 ms against 14.6. The rule for stalls already catches it. It was deleted.
- **A larger budget while the usual time is short** brought back the old collapse. Overloaded followers passed 839-1,006 blocks in `tally.rs`, where they can pass 1,869.
- Three guesses at its cause were wrong: longer patience when busy (839), refunds only for quick wins (984), and two races at most for each stand-in (1,282).
  The usual time moved 3-5% with each vote. So it fell in every lull while the leader paused, and the next ordinary queue looked like a stall. At 0.4-0.6% a vote, 1,784 pass. That is still 5% less than with no races.

## On nine machines

One run of eab73230, on other machines than the first runs, with no clients at the leader. So it does not say what each change gained, nor what is added to 0.4.0's p99.

| `checkout` | p50 / p99 | Proposal to shown | Sending | Decoding | Queued | Running | Voting | Passing | µs to check |
|---|---|---|---|---|---|---|---|---|---|
| 20,000 | 29 / 86 | 12.4, from 16-22 | 4.5 | 0.3 | 0.3 | 1.6 | 1.0 | 4.6 | 71 |
| 40,000 | 32 / 48 | 12.0, from 31-42 | 4.2 | 0.8 | 0.4 | 1.0 | 1.0 | 4.6 | 62 |
| 60,000 | 48 / 78 | 17.7, from 34-47 | 5.4 | 1.7 | 1.2 | 1.5 | 1.3 | 6.6 | 59 |

At 20,000 one machine was ailing: its own clients' p99 was 136, and the others' 57. Stand-ins came last in 29% of the wait, and took 24 µs a payment more.
Against 0.4.0's earlier 4-10 ms, checks now add about 5-8 ms to the mean. Two thirds of the wait is the network and the log. Threads then woke one after another, and now wake two at a time, which has not been timed.
