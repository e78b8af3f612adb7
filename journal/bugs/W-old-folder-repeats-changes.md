# W: a node that returned on an old copy of its folder made its filters repeat changes
Status: fixed

**Found by** the third clients tester. A node was stopped, copied and started, and later put back on the copy. ethers heard each of 20 payments twice, with no error.

**Cause.** [The file of filters](P3-filters-die-at-a-restart.md) was in the copy, and only its modification time told that it was old.

**Fix.** The file holds its own time and a random id. No cursor moves until a majority of the other members has durably noted which run took that id. If one names another run, the filters end.

| Rejected | Why |
|---|---|
| The file's birth time | A snapshot of the volume keeps it |
| Leave the cursors, or a token, in a peer's memory | Filters would end whenever the whole cluster is stopped and started |
| Notes in the peers' memory | A crash of all nodes forgets them |

**Test**, seen to fail first: `a_filter_outlasts_a_restart_and_ends_if_its_node_is_put_back_to_before_it` in `crates/cli/tests/filters.rs`. `handovers::filters_that_no_other_node_has_vouched_for_…` covers the wait.

**The first version ended filters where syncs took 300 ms**, as the tester of the fixes found. A witness synced at every question, and so was late for each. It now remembers its answers.
Test, seen to fail first: `handovers::a_filter_outlasts_a_restart_however_slow_…`.

**Two runs could ask different witnesses.** A run asked whomever it took for members, and until its log is open those are the ones in its settings. With five there and eight in the log, nodes 4 to 7 vouched for one run,
and nodes 1 to 3 for a second whose log was slow to open. It repeated a change. Now the file names the witnesses, so any two majorities overlap.
Tests, seen to fail first: `a_filter_ends_if_its_node_is_put_back_while_only_the_first_members_run` in `filters.rs`, and `handovers::two_runs_do_not_take_the_same_filters_…`.

That stranded a filter whose node was down while two of its four witnesses were replaced, as the tester of the fixes found. Half now suffice if the rest are removed, and with fewer the filter ends at once.
Test, seen to fail first: `handovers::a_filter_outlasts_the_removal_of_half_its_arbiters_…`.

**The file was good for only a minute**, less than a reboot may take. Now it lasts as long as a filter that nobody polls (`handovers::a_filter_outlasts_a_stop_…`). It cannot do without the majority: nothing else tells a copy from the original.

**Cost.** At the start of a node that has filters, one synced write on each other member, in `filters-taken`. Their polls wait for that. They end if no majority answers in 5 minutes, or if the node stops again first.
