# X12: a scheduled rule was dropped, and the command succeeded
Status: fixed

**Found by** the user and record testers. An operator scheduled `--deployers listed`, and then opened deployment. It never closed. Putting a change off with a later `--at` did nothing either.

**Cause.** The schedule drops a change that equals the rules at its time.

**Fix.** `set-rules --at` reads the schedule back, and fails unless its change is there. The check is in the command, so it works with a leader of 0.5.0. Keeping such orders would change the numbers of revisions, which blocks name. A fork that is in force may still be ordered, since nothing can undo it.

**Test**, seen to fail first: `a_dated_order_that_schedules_nothing_fails`.

**Cost.** A closing can no longer be scheduled before its opening.

## A lead that reading refuted
With several `set-rules` at once, 24 of 442 showed an immediate change as still to come. Each command waits for a block with its own rules, so that was another's change, ordered between its reads of the head and of the schedule. It now reads the schedule first.
