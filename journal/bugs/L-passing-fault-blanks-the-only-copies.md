# A read fault that passed cost the only sound copies of receipted blocks
Status: partly fixed

**Found by** the tester of the recovery fixes. At a cold start two of five nodes could not read their logs' ends for 6 s, and the third holder was damaged or empty.
The cluster stayed down, and the forced start that its alarm advised lost 20 of 20 receipts. No release has this bug.

**Cause.** To end a wait between two nodes with bad sectors, a node put zeros in their place once any majority answered. That majority need hold none of its entries.

**Fix.** That rule is undone: it takes a leader, or every other member. The members still come from the best log, so a removed node is not waited for. The wait between two such nodes is back.

**Not tried.** Reading `data/blanked/` again while mending waits, and keeping it after a forced start. That would make the looser rule safe.

**Still open.** An answer does not show that a member holds the entries. So by the code, one such node beside two damaged holders can still blank the last sound copy. That has not been run, and has no test.

**Test.** `a_fault_that_passes_does_not_cost_the_only_copies_of_blocks`, in `crates/cli/tests/rejoin/bad_sectors.rs`, failed without the fix.

**Cost.** Two nodes with bad sectors hold up a cold start.
