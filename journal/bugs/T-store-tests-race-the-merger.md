# Two tests of the store raced its merging thread

**Seen.** Both failed in one run of the suite, on a machine with a load of 300.

`a_rewritten_part_needs_no_run_that_was_flushed_before_it` panicked with "inputs are claimed". It runs a merge by hand, and claims nothing. When that took over 250 ms, the store's own thread saw the half-merged runs and merged them away. A node claims every merge's inputs, so it cannot meet this.
With a pause of 300 ms after each part, the test panicked in the same place. Tests that merge by hand now switch the store's own merges off, and it passes with that pause.

`a_cold_key_costs_little_more_once_whole_filters_no_longer_fit` counted 1.1008 reads, against a limit of 1.1. It waited until no merge ran, which is also so between two merges. It now waits until none is due either.
This failure was not reproduced, so that is the likely cause only: 40 runs gave 1.004-1.058 before, and 1.004-1.051 after. The limit is unchanged.
