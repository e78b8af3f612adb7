# A `disallow` was dropped when a cluster went back to the history from before a forced start
Status: fixed

**Found by** the tester of the operator's tools, a model. A forced start gave up an `allow`, and a `disallow` followed. A second forced start, or a restore with `--or-from`, then went back to the first history. Both exited 0, and the barred account paid again.

**Cause.** A bar was owed only if its call's number was above the kept state's count. Numbers repeat after a forced start, so the `allow` passed for the `disallow`.

**Fix.** Every right that the later orders have as taken is owed, unless the kept state has it as taken by a call of the same number. Before version 6, the last bar is given again unless it is the kept state's last call.

**Test.** `a_bar_is_given_again_though_the_kept_history_has_another_call_with_its_number`, in `crates/cluster/tests/decrees.rs`.

**Cost.** Across two histories, a right may be taken a second time.

## The refusal for the rest

A head has only the last 4,096 rights. The refusal for the others compared indexes and counts, so it did not come if the kept history was one that had been given up, and was longer.

| Option | Verdict |
|---|---|
| Refuse after every earlier forced start | It stops clusters that lose nothing |
| A hash that chains the calls | `resume` knows only the last entry of each log, and no node's state |
| **The head lists its chain's terms, from the last forgotten call on** | Chosen. Logs that share a term share all before it, so the kept log's last term and index show whether it has that call |

`resume` and `restore` now share that one test. A head of 0.6.0 has no list, and passes only a log that ends in its own last term. So does any head for a log that is over 256 terms behind.

From version 7 the state also has the time at which each of those calls was ordered. A right that both histories took under one number is then taken again, since an enroller may have given it back in the kept one.

**Tests,** in `crates/cluster/tests/two_histories.rs`. Three were expected to fail. `only_a_log_that_has_the_forgotten_calls_passes_whatever_its_term_and_length` and `a_bar_is_given_again_though_another_history_has_the_like_under_its_number` are new.

**Cost.** With over 4,096 rights ever taken, a log that ends in a deposed leader's term needs `--lose-later-orders`, though it may lack nothing.
