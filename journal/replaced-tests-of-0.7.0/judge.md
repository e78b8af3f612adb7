# Changes to the fault run, and a test that came back

No fault test's flags, seed or assertions changed. A model that did not write the changes to the fault run checked them, by reading, before they landed.

## Payers by estimates

[Warmed calls](../warmed-calls.md) were in no fault run. Eight more clients now pay as viem does.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How an estimate is judged | By the sweep's gas in the model. A store into an empty locker costs 17,100 more, and one out of a full locker 2,800, so a wrong value shows | By receipts alone: an estimate that is too high, or is never paid, would pass |
| When a payment must not run out | Between its payer's own lockers, where the nonce settles the cost | Between shared ones, where the manual promises nothing. Those get the usual limit, and bring stale reads to their hints |
| A contract that reads the time | None | It would fail the nodes of 0.6.0 in a run with two executables |

The old clients draw their seeds first, and walkers choose among the same wallets as before. The new ones stay away under `--aim`.
One excuse is new, and only for a method that no client called: a fill's `not filled in` has the code of a revert, and is not final unless it blames the payment.

## A killed node's silence

Three runs on a machine with twenty runnable threads a core broke `subscriptions-skip-nothing`, each within seconds of a blackout. The killed processes took over 10 s to end, and their sockets stayed open and silent.
The record now has the time from each SIGKILL to the process's end. It excuses only that node's silence, and only for a client that left within it. Recording it as a pause was rejected: that also excuses `undated`.

## Subscriptions' memory

A test that read a node's resident memory after 500 subscriptions of 1,000 accounts was withdrawn as unsteady. The fix's own test looks only at what the budget counts, so nothing compared that with memory.
`crates/rpc/tests/heap.rs` makes the same subscriptions, and 250 filters, and counts allocations. It allows 4 MiB that the budget does not count, where the old test allowed 100.

Its first version read 19 MiB in one run and 27 in the next, since a thread of low priority files each subscription after its reply. That may be why the old test was unsteady. It now waits for an event on each,
and then reads 31 MiB, which count for 47.
