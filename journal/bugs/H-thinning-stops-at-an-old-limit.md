# Thinning could stop until the next checkpoint
Status: fixed from cluster version 6

**Found by** a fault script about old balances, which gave up because no period became thin. 0.5.0 does the same.

**How it showed.** With a volume on each node, one node had thinned nine periods and another none. That one went on only after the next checkpoint, 32 periods later. Nothing was lost, and there was no alarm.

**Cause.** A job reports that it has reached the limit, and the state notes the limit of that moment. If a checkpoint moved the limit meanwhile, the new one counted as reached. Volumes make their checkpoints at about the same time, so the limit moves several times in a row. The test shows this race. That the nodes met it is inferred from their metrics.

**Fix.** Whenever the limit changes, jobs under way no longer count, as after a new order.

**Wrong guesses.** The fix for empty listings of heads, which 0.5.0 lacks. And a large state, which does space checkpoints out, but never past the script's patience in these runs.

**Tests.** `a_report_of_an_old_limit_does_not_stop_thinning_at_the_new_one`, which fails without the fix. `a_report_of_an_old_limit_does_not_stop_thinning_before_the_upgrade_either` is expected to fail, since nodes of 0.5.0 must reach the same state.

**Cost.** One period's thinning may be done again at each checkpoint.
