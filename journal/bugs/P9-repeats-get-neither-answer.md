# P9: a repeat can get `undated` with no fault, and no equal call succeeds if one timed out

Status: partly fixed

**Found** in the project's own journal and manual, which state both as exceptions. Every answer is true, and names the payment.

**No success.** The block credits the gateway whose copy it holds. If that gateway's call has ended, an equal call at another node is told `duplicate`.

The usual case is gone with [recalls](X2-early-nonces-fill-the-leader.md): an early nonce timed out, its client sent it to another node, and the old copy, which had come first, was applied. The old copy is now dropped within half a second of its call's 10 s.
`a_repeat_succeeds_once_an_equal_call_has_had_its_whole_time` in `pipeline/tests/pipeline/answers.rs` covers that. It was written after the fix, and was not run without it.

That left a call that ends sooner, or between its copy's turn and the commit. Now a gateway [asks the credited one](../duplicates.md#passing-the-credit-on) before it says `duplicate`, and is handed the credit if that is unspent.
`a_repeat_succeeds_if_an_equal_call_ended_while_its_copy_ran` failed before, and so does `a_repeat_at_another_node_succeeds_if_the_call_whose_copy_was_applied_timed_out` in `cli/tests/repeats.rs`, on real nodes.
The simulation catches a gateway that hands over a credit that it has spent, as a planted bug.

That still left no success in three ways, with no failure. On real nodes, of four equal calls with timeouts of 1 to 14 ms and one patient call, none succeeded in 53 of 2,129 sets. Now that happens in none of 2,156.

| Cause | Fix | Test |
|---|---|---|
| A credit was dropped if the calls that had asked for it had ended, and other gateways had been denied meanwhile | It is kept, and questions follow it | `a_credit_goes_on_to_the_call_that_still_waits_…` and `a_credit_that_came_too_late_…` in `answers.rs` |
| A question was given up after 0.5 s, so a stall lost the credit. The promise had gained "or stalls" for that | It is repeated until its calls end or a link breaks | `a_repeat_waits_for_a_credit_for_as_long_…` there, and `a_repeat_waits_for_the_credit_of_a_node_that_stalls_…` in `repeats.rs` |
| A call's timeout could end between its being chosen and its verdict | The two exclude each other | `a_call_that_is_chosen_as_its_time_ends_…` in `pipeline/src/drive/waiting.rs` |

The first four tests were seen to fail first. The last tests a part that is new.
A credit is still lost if a node or a link fails while it is held or on its way. Sending it again could give a second success.

**A change of leader still loses it**, as the tester of the fixes found: in 2 of 3,030 sets over 20 moves, and always if the credited node is a leader that stalls. Questions are given up while there is no leader,
a new one denies those for gateways that have not written to it, and letters die with the old one. To wait for such gateways would hold up the repeats of a dead leader's clients for 2.5 s at every failover, and would
not save a letter. So it was not built. Test, expected to fail: `a_repeat_gets_the_credit_though_its_gateway_lost_the_leader_meanwhile` in `answers.rs`. It shows the first of those three causes, and holds no election.

**Cost.** `duplicate` comes two round trips later. If the credited node is frozen it comes after about 2.5 s, when its link has broken; if that node only lags, at the call's timeout at the latest.
Gateways' messages have one more list, and each call takes one more small allocation.

**`undated` on a full connection.** Bytes that wait behind others are dated with those. Once a socket is full the rest wait at the client, and the node cannot tell a repeat written inside the 2 s from one written after.
The original answer could then be a second success, so `undated` is the only safe one, unless no call has succeeded. Such a repeat now asks for the credit too (`an_undated_repeat_succeeds_if_no_other_call_has`).

Sampling the length of a socket that is not yet full would date more of its bytes. That was designed, and not built. The kernel closes a window by the memory that its packets take, not by their length, so "not yet full" is a guess
at its rules, and a wrong guess gives a second success in place of a true answer. Payments never stop a connection from being read, so the doubt needs one that is full of reads.
**Test**, expected to fail: `a_late_repeat_that_waits_behind_other_bytes_is_known_to_be_late` in `rpc/src/server/arrival.rs`. It checks the date that a real socket's bytes get, from which the answer follows.
[The fix for a brief hold-up](W11-second-success-after-a-brief-hold-up.md) added about 10 ms of the same doubt to every call. No date is exact, and an error the other way is a second success.
An expected failure for that was deleted: it wanted a lower bound to be exact, which no fix could give. The tests beside it hold the date to two beats.

## A credit outlasts a change of leader
All three causes are mended, with no new message.

- A question waits up to 1.5 s for a leader.
- For its first 0.5 s, a leader drops a question for a gateway that has yet to write, where it denied it. The question comes again.
- A question that follows a credit arrives after the letter with that credit, or not at all. So a gateway that has never had the credit knows that the letter was lost, and takes it. For that it remembers the credits that it has spent.

A credit is still lost with its node, or on its way back to a gateway that has had it before.
`a_repeat_gets_the_credit_though_its_gateway_lost_the_leader_meanwhile` now passes. `no_broken_link_lets_two_repeats_succeed_or_keeps_one_waiting` demanded that some credits be lost. It now demands that none is, which a copy of it failed before the fix.
The second cause has no test of its own. The cost is that a dead leader's clients may get `duplicate` 0.5 s later.

## A second success 0.9 s after the first
It was seen once, on a crowded machine, and its record was not at hand. Reading found no way to two successes inside the 2 s:

| Way | Why not |
|---|---|
| A credit that was taken for lost arrives after all | It and the question behind it go in order, in one round of one term. Letters of an earlier round or term are dropped |
| A replica's call succeeds by its tag, and the tag is released too | Only the replica that drew a tag releases it, and only once it has answered with an unknown outcome |
| A source takes a late repeat for a first success | It and its gateway date the call by the same time and the same list |
| A restarted node settles a block early | It counts from when it learnt of it in this run, or from an earlier run's note of the same hash |

The 2 s count from when the repeat's node learnt of the commit, and not from the first success. So if the first reply is 1.1 s late, a repeat 0.9 s after it rightly gets the original answer. That fits a crowded machine, but is a guess.

A repeat that comes as a hold-up ends is `undated`, since a machine that was frozen whole shows the same times for old bytes. Test, expected to fail: `a_late_repeat_that_comes_as_a_hold_up_ends_is_known_to_be_late`.
