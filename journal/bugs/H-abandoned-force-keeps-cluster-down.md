# After an abandoned forced start, one bad sector kept the cluster down
Status: fixed

**Found by** reading the fix of [another bug](L-passing-fault-blanks-the-only-copies.md), and then shown on five real nodes. No release has it, and nothing was lost.

**How it showed.** One node could not read its log's end, and a forced start that did not name it was interrupted. The missing member then returned. All five ran, and held one failed election after another, with no alarm.

**Cause.** Such a node ignores a forced canvass. It told one by the leap in the term, but a term never falls, so every later muster looked forced.

**Fix.** A canvass says whether it is forced. An ordinary one is as safe after that leap as before, since its checks of empty disks and of `remembered` do not depend on the term.

**Test.** `a_node_that_cannot_read_votes_again_after_a_forced_start_has_been_abandoned`, in `rejoin/bad_sectors.rs`, failed without the fix.

**Cost.** One byte in a canvass.
