# A `disallow` was dropped when a cluster went back to the history from before a forced start
Status: fixed, but for the refusals below

**Found by** the tester of the operator's tools, a model. A forced start gave up an `allow`, and a `disallow` followed. A second forced start, or a restore with `--or-from`, then went back to the first history. Both exited 0, and the barred account paid again.

**Cause.** A bar was owed only if its call's number was above the kept state's count. Numbers repeat after a forced start, so the `allow` passed for the `disallow`.

**Fix.** Every right that the later orders have as taken is owed, unless the kept state has it as taken by a call of the same number. Before version 6, the last bar is given again unless it is the kept state's last call.

**Test.** `a_bar_is_given_again_though_the_kept_history_has_another_call_with_its_number`, in `crates/cluster/tests/decrees.rs`.

**Cost.** Across two histories, a right may be taken a second time.

**Left open.** A head has only the last 4,096 rights, and before version 6 only the last order's. The refusals for the rest (`may_lack_bars`, `owes_last_bar`, `has_bars_after`) still compare indexes and numbers, and may not come if the kept history is one that was given up. They would need to know where the histories parted. To refuse after every earlier forced start would stop clusters that lose nothing.
The three tests in `crates/cluster/tests/two_histories.rs` show it for `may_lack_bars` and `has_bars_after`, and are expected to fail.
