# A second `resume` named a new block as kept
Status: fixed

**Found by** a lead of the core tester. A forced start kept the blocks up to 804, and its command was interrupted. All nodes restarted, and a second run said "the blocks up to 805 are kept". Block 805 was a new one, so the operator would have taken the old one's receipts for good.

**Cause.** The command named only its own forced start, and nothing had named the first.

**Fix.** It also lists the last kept block of each earlier forced start that the leader's log still has. Nothing shows which of those an operator has seen, so none is left out. A 0.5.0 leader cannot give that list.

**Test.** `a_run_that_forces_again_names_what_the_earlier_starts_kept`, in `crates/cli/tests/recovery/forced.rs`, failed without the fix.

**Cost.** One more line of output.
