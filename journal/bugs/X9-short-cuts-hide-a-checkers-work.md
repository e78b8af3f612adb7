# X9: the leader's short cuts hid what a call cost its checker
Status: fixed

**Found by** the core tester. A loop that dropped its results took the leader microseconds, and a checker 80 ms. Another filled the checker's memory of precompiles with copies, and then repeated a signature check.

**Cause.** A call is charged the leader's time. And that memory kept whatever came first.

**Fix.** A transaction may pay 400,000 gas of constant prices in stretches, and the rest of it is revm's. So at most about 2 ms is hidden. The report proposed to charge skipped work at revm's rate. But tiers, rests and the leader's capacity all go by real time, and each would have needed the same correction.
A full memory of precompiles drops its cheap results first, and starts afresh only if dear ones fill half.

**What is left** (reasoned). Digests pass from one of a scout's runs to the next, so a call with many levels of reads can spread its precompiles over them, and be charged only the last.

**Tests**, seen to fail first: `a_long_loop_costs_a_leader_about_what_it_costs_its_checker` and `cheap_results_that_fill_it_neither_keep_a_dear_one_out_nor_push_it_out`.

**Cost.** A subtraction for each stretch. Calls with more arithmetic than that run their remainder at revm's speed.
