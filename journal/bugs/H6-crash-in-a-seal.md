# H6: a kill during a seal made every disk count as lost
Status: fixed

**Found by** the storage tester, a model.

**How it showed.** Nodes seal a segment at the same entry. Killed in that step, all five "had lost their disks or their last writes", and waited for a forced start.

**Cause.** A footer with no next segment was taken for an unreadable write.

**Fix.** The report's fix, to recognise the footer, would have made a lost last segment look like a crash in a seal, which is L3 again. So a seal now makes the
next segment's draft durable first, then writes the footer, then renames the draft. A footer, whole or torn, is excused only beside that draft.
The writer removes the draft once it has cut the footer, so it excuses nothing later.

**Tests.** `a_crash_in_a_seal_loses_no_write` failed before the fix. `a_lost_last_segment_shows_with_or_without_the_mark` is the case that must not be excused.
`crash-in-a-seal-counts-as-lost-disk` and its control exit 0.

**Cost.** This is on a payment's path: one more sync of the folder for each segment, which is every 256 MiB of log. No format changed.
