# Start-up as a state machine

**The problem.** Of the 37 bugs that lost or corrupted data up to 0.4.0, 16 were in start-up, log repair and forced starts. The simulation found none, because it ran a simpler copy of that code.
The real start was one blocking function, whose position was its only state, with eight shared mutable fields beside it. It slept, dialled and read the clock wherever it liked, and told faults apart by downcasting errors.
Nineteen commits of one release changed it, each adding a condition and a test of one story. Bounded history has to be built in the same place.

## Options

| Option | Outcome |
|---|---|
| Keep the function, and run it on threads under a deterministic scheduler | Not built. Sockets, sleeps and files would all need stand-ins, and the rules would still be mixed with them |
| Make the function `async` over a trait, and let the compiler write the machine | The least work, and enough for the simulation. But the state stays a position in a function, and no rule can be tested without a disk and peers |
| An explicit machine down to each request | Not built. Copying and joining entries are loops over requests that decide nothing, and each would have become several states |
| **An explicit machine for the decisions, and `async` code for each action** | Chosen |

`Recovery::step` takes the outcome of one action and returns the next. Its state is a phase and that action, so each phase is one `match`. `start` carries the actions out on any `Disk`, and awaits only its `Host`.
A node's host blocks, so its future is polled once. The simulation polls from its agenda, and a crash drops the future.

One action is under way at a time. A list of actions would have needed rules for their order and for partial failure, and a start has nothing to overlap at this level: a copy from four donors is one action.

## What it gave

| | Before | After |
|---|---|---|
| Start-up's rules that seeds run | A second version, without forced give-ups of unread sectors, blanking, refuting or joints | The node's own |
| Downcasts in a start's decisions | In three places | None. A `Failure` has a `Cause` |
| A rejoin whose donor restarts during the log's copy: bytes fetched over bytes kept | 1.31 | 1.01 |
| The same, during the state's copy | Not measured | 1.00 |

The process tests of start-up, repair, members, releases and the operator's commands pass with their assertions unchanged. On the machine's first run 272 of 276 did, and the other four passed once other work was merged.
Of the testers' 55 fault cases that touch a start, 54 pass. `cold-start-insists-on-bad-donor` cannot run, since it damages a file of postings, which a store no longer has.
It passes with a file of entries damaged instead, and `a_donor_that_fails_is_passed_over` has the same case.
The seeds found bugs in the rules that it had taken over unchanged: see `bugs/`.

**Keeping a copy** took two rules. A whole checkpoint is part of the survey, so any later attempt or run installs it once some donor has *committed* that far. Reaching its index is not enough, since the log's own end may be dead.
Half a checkpoint can be finished only by its donor, whose parts no other node has. It is awaited for as long as that half took, which costs at most twice the best choice, and only while each return adds something.

## One voter

`Core` and `StandIn` each built an answer, and each driver filtered dismissals and forced votes by itself, outside the simulation. The order to force had two clocks. Now `consensus::Voter` exists from the process's start, and the core takes it over.

| Option | Outcome |
|---|---|
| Run `Core` from the start, with a flag for "no log yet" | Not built. Every handler reads the log or writes a term, and each would need the flag |
| Keep the voter's nonce in the core | Not built. A cold start's winner admits each nonce that voted, and those votes stored no term |
| **`Voter` inside `Core`, with a new nonce** | Chosen |

A wrong guess: that moving the rule of two dismissals into the simulation would change nothing. A story failed at once. The leader's unasked dismissal, which exists so that a removed node need not time out,
had done nothing on real nodes since that rule came. A node now asks the others as soon as one dismisses it.

## Two records

| File | Became |
|---|---|
| `data/copied`, `data/log/garbled` | `data/log/record`, which goes with the log that it speaks of, and says why |
| `remembered` | The same file, with a version and a second copy, written through `Disk` with the caller's clock |

- The log's record is absent while there is nothing to record. One that was always there would be a new way to lose a vote: a read that fails must count as a loss.
- `remembered` keeps its name, its text and its inode. Operators keep it out of snapshots by name, and its time of birth is evidence, so any migration that made a new file would have had a moment with no evidence.
- Neither needs a sequence number. The log's is replaced whole. The node's first copy is always the newer, and the second is written only once the first is durable. That is one more sync every 5 s.
- `term` and `committed` stay as they are. When damaged, they must claim less, and the record more. So must `data/unreadable`, which is written just when a disk fails reads.

## What is left

- Damage found while a node runs is not an input of the machine. Upkeep repairs sealed segments itself, and for anything else restarts the node into the machine.
- The store's files are behind `Host`, so seeds model them.
- A node that restarts with half a checkpoint does not remember whose it was. Nor is a whole one reused while the old store has an unreadable part.
- [The log's base](log-base.md) came later, between `FetchState` and `CopyLog`.
