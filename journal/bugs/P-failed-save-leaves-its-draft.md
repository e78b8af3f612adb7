# A failed save of the sums left its draft
Status: fixed

**Found by** the state tester, by reading. `data/sums.tmp` stayed until the next save, and so could keep a nearly full disk full.

**Fix.** A save that fails removes it.

**Test**, seen to fail first: `a_save_that_fails_leaves_no_draft`.
