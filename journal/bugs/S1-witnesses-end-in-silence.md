# S1: a state that outgrew its cache lost its witnesses in silence, and then its filters

Status: fixed

**Found by** the tester of scale, who let payments grow a state past what `witness_share` had room for, and ran a state of 365 times its cache. There 42% of payments were refused.

**Cause.** Two cliffs. The leader stopped asking for witnesses at 6 KiB a bucket, and nothing reported it. And the store's index, a thousandth of the state, was given memory first,
until none was left for filters. A cold key then read every run.

**Fix.** [The state at full size](../state-at-full-size.md): an alarm four weeks ahead, a cache that `init` sizes, witnesses that fade, and an index that is thinned.

**Tests.** `a_state_whose_index_would_fill_the_memory_keeps_its_filters` in the store, and `the_alarm_comes_four_weeks_ahead_or_at_three_quarters_and_not_for_a_peak`.
The tester's script now finds 44% and 94% of cold keys witnessed past the limit, where it found none. A third run, on a starved machine, could not set up its case.
