# A block is shown once its pass has committed

## The problem

The audit came after the receipt. A leader whose store held a wrong balance paid 1 wei into it, the client got a receipt, and
the cluster then halted. The operator could lose receipts or accept the error. With the check split into shares, a follower's own
calls waited for their share, but the leader's calls, duplicates, reads, events, stores and backups did not.

Two things were wanted. Nothing shows a block until all its shares have passed. And a wrong block is withdrawn while the cluster
goes on, **but never one that any node, under any leader, may have shown.** The second is the hard one: a new leader inherits
blocks, and must know whether its predecessor showed them.

"Two checkers call it wrong, so nobody can have passed it" is not enough. Two followers that copied one damaged donor, or that run
one bad build, call a right block wrong together. Withdrawing it would lose receipts in silence.

## The designs

| Design | A block is shown once |
|---|---|
| Votes before the commit | It commits, which needs a majority's disks and a vote for every share |
| An announced position | It has committed, and the leader announces that it has the votes |
| **A logged position** | The leader has the votes, appends `Pass { through }`, and that entry commits |

`experiments/verification/model.py` tries every history of three nodes, three terms and one block. The leader changes at every
point, a deposed leader acts on, and one node may lose any tail of its log, or all of it. Raft is abstract there. Only the logged
position was also run on the real code.

| Design | An inherited wrong block is | States | Withdraws what was shown | Halts though all checkers are sound |
|---|---|---|---|---|
| Votes | Withdrawn | 50,748 | **In 9 steps** | Never |
| Votes | A halt | 36,838 | Never | **In 3 steps** |
| Announced | Withdrawn | 46,206 | **In 11 steps** | Never |
| Announced | A halt | 31,924 | Never | **In 5 steps** |
| Logged | Withdrawn | 53,766 | Never | Never |
| Logged, but shown when the pass is appended (planted) | Withdrawn | 63,180 | **In 12 steps** | Never |

In the first two designs the fact "it has passed" is only in the leader's memory when the block is shown. So each must choose
between safety and going on, whenever the maker of a wrong block dies within milliseconds of making it. A machine with failing
memory is likely to do just that. In the simulation a successor had to withdraw the block for 69 consecutive points of failure.

The price is a second round of replication, so a cluster that spans sites pays one more round trip between them than under
the other designs. The same script draws delays from guessed distributions, with a share taking 1.8 ms:

| p50 / p99 in ms, from proposal to receipt | Unchecked | Votes, or announced | Logged |
|---|---|---|---|
| A hop of 0.15 ms, a sync of 1 | 1.5 / 2.2 | 4.1 / 8.6 | 5.4 / 10.0 |
| 0.5 and 1 | 2.5 / 3.0 | 5.2 / 9.8 | 7.2 / 11.8 |
| 2 and 2 | 7.9 / 9.4 | 10.7 / 15.5 | 16.6 / 21.6 |

Two more were only reasoned about. A position that a majority holds in memory saves the sync but not the round trip, needs a field
in every vote, and must halt after each cold start. Counting the named checker's pass at once, and logging only a stand-in's, saves
both, but a successor then needs that very checker's word, from the same boot.

## The rule

`block::Escrow` is a function of the committed log. A block with shares is *held*, with all that follows it. `Pass { through }`
releases the blocks up to that one. `Withdraw { kept }` does the same, and drops all else that is held. A node applies, and tells
its gateway of, only what is released. Consensus is unchanged, but for two more kinds of entry that a leader may append.

## Why it is safe

It assumes what consensus already promises: all nodes agree on the committed log, and every later leader has it, also with a
minority of old or empty disks.

1. **Whatever is shown is released.** Receipts and duplicates come from the gateway, and reads, events, stores and copies from the
   ledger. `Mailbox` feeds both through an escrow. A backup's log ends at its donor's applied entry. For a donor that is still
   starting, it ends at the last entry that its commit mark releases (`recovery/src/source.rs`).
2. **Nothing released is withdrawn.** An escrow drops only what it holds, and all escrows see the same entries in the same order.
   One that starts at an applied entry holds what one from the log's start would hold after that entry, since an applied entry is
   never inside a withdrawn span: the ledger steps over the span and the withdrawal at once (`Entry::comes_after`). This needs no
   checker to be right, no timing, and nothing from the old leader.
3. **`kept` is never below a block that has passed**, so the log's numbering agrees with the escrow. A leader takes office after its
   term's first entry has committed and its own escrow has had it. So every earlier pass in its log has taken effect, and `kept`
   starts at its head. Its own passes only rise. An uncommitted pass or withdrawal that is not in its log can no longer commit. If a
   leader broke this, each ledger would refuse the entry and stop.
4. **A pass names the block that was checked.** Votes name a hash, and count only from a member that did not make the block. The
   tally has exactly the held blocks of the leader's log and those that it appends, and the entry is appended only in that term.
   Within a term only the leader's own withdrawal changes what a number means, and the tally is emptied with it. If the blocks were
   its own, the term takes no more.
5. **A check rests only on what has passed, or must pass first.** It reads the checker's applied state, and the writes of the block's
   ancestors. A pass covers a prefix, so it comes after theirs.
6. **A refusal does not rest on a withdrawn block.** It waits for the block before it to be applied. A leader that applies a
   withdrawal of its blocks ends at once, with all that it holds.
7. **Reads stay current.** A read index, and a node that catches up, wait until the escrow has had all that was committed, and not
   until it is released. Whatever any node had shown by then had its pass committed by then.

**The exception is a log that loses committed entries**: a forced start, or a restore. A pass may be lost while its block stays. So
held blocks from before such a break are *doubtful*. They are checked again, and nothing is withdrawn until they have passed. If one
is found wrong, the cluster halts with it unapplied, and `clear-halt` withdraws it on the operator's word.

## The review

A model that had not written the code read this argument, the escrow, the tally and the mailbox. It found points 2 to 5 sound, and
raised four holes. No seed had shown any of them.

| It found | What was done | Test |
|---|---|---|
| The escrow failed open: a block that did not parse passed itself, and all that was held | Only a well-formed block without shares needs no pass, and it passes no other. A leader asserts that its blocks have shares | `block/tests/escrow.rs`: all 390,625 logs of eight entries |
| Point 7 is false after a forced start, where a held block may have had its receipt | A node serves nothing until it has applied past the break. A restore was not affected, as it applies the backup's whole log. The doubt is read from the log, so it outlasts elections | `after_a_forced_start_a_wrong_block_halts…` |
| The ledger might miss a change of members inside a withdrawn span | It does not: a withdrawal reads the lists again. A void order has no record, so its sender hears "may yet commit" | None |
| A block that nobody can decode is neither passed nor wrong | It counts as a difference, and is withdrawn. One that ends its checkers' processes does stop payments: the leader raises `checks-stalled` | `a_block_that_does_not_decode_is_withdrawn` |

## What it does not cover

- A maker and a checker that compute the same wrong result. One pass ends a share, unless two have already differed.
- Refusals. They are in no block, so a leader with a wrong balance can refuse a sound payment.
- A read from a node whose own store is wrong, until a check or a block meets that key.
- Blocks that `audit_share` leaves out, and those that 0.4.0 had shown. A difference in one still halts the cluster.
- Two followers with the same damage, which [none of their own records shows](bugs/two-wrong-followers-withdraw-a-right-block.md), can have a right block withdrawn, and its sound maker then holds itself damaged. No receipt
  is lost.

## Smaller choices

| Choice | Why |
|---|---|
| A withdrawal takes all that has not passed, not only from the wrong block on | It waits for no earlier share, and leaves the escrow empty |
| Commands in a withdrawn span are void | The store is then never saved inside a span. Their senders hear "may yet commit", and ask again. Changes of members hold, as consensus has acted on them |
| The maker examines itself | Only its state can tell a wrong compiled path from a stale cache or a wrong store. If it has died, it examines its store on its return, and a wrong path costs one more withdrawal |
| A checker keeps no votes | A new leader asks again for the few blocks that it inherits |
| Held blocks have their own schedule | Otherwise an upgrade would serve nobody until 0.4.0's unaudited blocks were done |

## Stand-ins collapsed the cluster near saturation

At first a stand-in raced every checker that took four times the median share, and at least 20 ms. A checker that had been late
got one at once for the next half second. The guess was that a time which follows the median prevents a storm. It does not.
Nine nodes on one 32-core machine, three alternate runs each, in receipts a second:

| `checkout` offered | 0.4.0 | With that policy |
|---|---|---|
| 10,000: p50 / p99 in ms | 18 / 27, 17 / 25, 19 / 32 | 21 / 31, 21 / 29, 22 / 33 |
| 20,000: p99 | 153, 66, 224 | 52, 51, and a collapse to 11,749 |
| 30,000 | 24,000-27,000 | 5,350, 4,134, 3,957 |
| 40,000 | 22,000-24,000 | 1,882, 3,658, 5,107 |

A stand-in lacks the values, so it costs several checks, and makes its own node late, which gets that node's shares stand-ins too.
The roots also went to another follower whenever the list of fit ones changed, and each move hashes every block since the last lattice.
No seed could show this, since a check takes no CPU in the simulation.

Now a late share is raced only while most nodes keep up, by one that does, and out of a budget of one share in eight. The least
patience is 40 ms, or half that for a checker that was just late. The roots go by lot, and stay put. `check/tests/tally.rs` runs the real
tally against queues, for 2,500 blocks:

| Blocks passed, and stand-ins | Before | After |
|---|---|---|
| Every follower can check three quarters of its load | 415, 1,907 | 1,869, 0 |
| A stall of 300 ms at 83% load | 830, 2,786 | 2,436, 0 |
| Four followers freeze: the longest wait | 29 ms | 49 ms |
| One is starved: the same | 25 ms | 45 ms |

On real nodes, on a machine that other work had saturated, one run each: 341 receipts a second became 3,128, and stand-ins fell from
3,225 to 370. The leader's changes were not timed apart.

Followers also changed: stand-ins got threads of their own, and a check is dropped once its block has passed. With both, on the quiet machine:

| Offered | 0.4.0 | Now |
|---|---|---|
| `checkout` at 20,000: p50 / p99 in ms | 35 / 113, 28 / 54, 33 / 87 | 32 / 65, 34 / 56, 30 / 48 |
| `mix` at 20,000: the same | 23 / 137, 26 / 146, 22 / none | 30 / 237, 31 / 121, 26 / 117 |
| `checkout` at 30,000: receipts a second | 26,900, 25,377, 28,671 | 22,255, 23,578, 25,897 |
| At 40,000 | 22,665, 24,282, 25,297 | 22,008, 21,048, 25,177 |

So it levels off 6-11% below 0.4.0, which skips most of its audit there. With one follower starved at 5,000 a second, one run of a debug
build gave a p99 of 47 ms for all payments, against 27. Nothing was timed at 60,000, on separate machines, or with a failed follower at 40,000.

## What was seen

| Test | Result |
|---|---|
| 100 storms for each fault: a stale fill, a wrong compiled path, a wrong store, a flipped bit, false alarms | No promise broken. 3, 54, 62, 60 and 70 of them withdrew blocks |
| The leader is killed, cut off, paused or emptied, or all lose power, at each of 200 steps after a wrong block | The same. A successor withdrew it at 69 steps, and its maker at 131. The test keeps the first 120 |
| The fault run, with a bit flipped in every 300th result | 11 withdrawals, and no promise broken. A new leader had begun after 23-40 ms. Once every node had made a wrong block, and so none was fit, it took 340-720 ms |
| The fault run, with a stale cache or a wrong store in one leader | No wrong block passed. **A read on that node gave a wrong slot** before it left |

Planting a wrong value in a running leader never gave a wrong block, in three tries. It went by its own recent writes, and then found
that its cache contradicted its right block. The value must be there when its term begins.

A model that tested the cluster as its operator found that a maker which was down for the withdrawal never examined itself, and that no alarm
named it. The examination now reads the blocks from the log.

## What was not deleted

Halts, the dispute, the inquiry of the leader, and corrections of the state root all stay. A block is still shown before its check if
`audit_share` leaves it out, or if 0.4.0 made it, and a cluster may be upgraded in a halt. They can go with that setting and that upgrade.

The fault scripts that need a wrong block's receipt can no longer get one by default: `five-damaged-alarm-files`,
`halt-during-backup-is-restored-as-sound` and `clear-halt-ignores-node-at-another-block`. Their cases are in
`cli/tests/operator/halts.rs` and `backups.rs`, where the faulty leader's `audit_share` is next to nothing.
