# L8: mending spliced a stale segment's dead end under a later term
Status: fixed

**Found by** the mending tester, a model, first by random faults. 0.3.0 has it too.

**How it showed.** An old copy of one node's log was put back over its newer files, so its newest sealed segment ended in entries that never committed. The node never came back, and held up a cold
start. When its four peers each had a flipped bit as well, they replaced their committed entries with the dead ones, and a receipted block was gone from all five disks.

**Cause.** `Remains::pieces` described all the files that one start set aside as one log. `Lineage::of` believes a piece, and takes the longest run of each earlier term. So the stale file outvoted four whole logs.

**Fix.** A piece no longer says what is not known. A file continues the piece before it only if it goes on in the same term, which proves one leader's log. Otherwise it starts a piece of its own, and
a peer's log or a joint (L4) must connect the two. Limiting each term by the first known entry of the next, as the report also proposed, would still take a dead entry where the peers' damage hides that first entry.

Before a forced start gives up a claim that cannot be connected, the node rebuilds its log as far as its first piece goes, so the split loses it nothing that it kept before. `a_file_that_nothing_joins_to_the_next_is_not_given_up_with_it` loses five receipts without that step,
which at first [lost others](forced-mend-replaces-committed-entries.md).

**Test.** `a_stale_segments_dead_end_is_not_offered_as_the_past_of_a_later_term` failed before the fix. `mending-4-stale-segment-is-spliced` exits 0 by default, and as `warm`, `warm refusal`, `spread` and `spread control`.

**Cost.** A log that has lost both a footer and a record just where a term changes needs a peer, or a joint, to connect its files. No format changed.
