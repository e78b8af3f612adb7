# H14: valid calls were refused on an idle or calm cluster

Status: partly fixed

**Found by** the execution tester.

| How it showed | Cause | Fix |
|---|---|---|
| A 0.1 s call that read the block's number and made one long precompile call got `txpool is full` | The run stopped before the precompile, with time left, so it was never known to be too long for a hold-up, and never offered a lull | Any stuck run that is stopped, other than by a failed read, counts as out of time |
| Long calls with no tip were refused while others tipped | With no write to the coinbase there was no payment to move, so any change of it felled the rehearsal. So it did for a call that made a contract, whose last read is not the coinbase | With no tip the coinbase may change, unless it becomes empty. Its read is found by its key |
| Most of 200 clones whose code held a count were refused | Asking whether new code is stored already looked like code that had left memory, so the job was warmed again on the old count, 40 times | A run that reached its end lacked no code, and goes to a lane |

**Tests.** `a_long_precompile_that_cannot_be_rehearsed_runs_in_a_lull` and `new_contracts_whose_code_holds_a_count_are_made_in_one_lane` in `pipeline/tests/pipeline/costly.rs`, and
`others_tips_fell_no_rehearsal_whatever_it_pays_or_creates` in `evm`, fail without the fixes. The test of clones at first asked only for receipts, and passed without its fix; it now counts the warmings.
All three scripts and their controls exit 0.

**Not changed.** A call of over 250 ms on state that other traffic keeps changing is still refused under that traffic, with `transaction takes too long`, as the manual says.
No fix keeps the other promise, that such a call holds up payments for at most 250 ms. Its result depends on its place in the order, so it cannot run before that place is fixed. A payment that changes what it read must come after it,
and gets no receipt until the call has run. Holding back only those payments, while the call is rehearsed, was considered: where all add to one total, that is all of them, and any sender could stop them for as long as its gas lasts.
`a_longer_one_on_state_that_traffic_keeps_changing_is_applied_in_the_end` in `pipeline/tests/pipeline/slow.rs` is expected to fail: a call of 400 ms is refused three times running, and is applied once the traffic ends.

**Cost.** None measured.
