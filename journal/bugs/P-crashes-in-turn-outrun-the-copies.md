# Crashes in turn can outrun the copying of filters
Status: open

**Found by** the tester of [shared filters](../shared-filters.md). With 12,000 filters on a crowded machine, five nodes were killed in turn, 10 s apart. 13% of the filters ended, with `filter not found`. With 25 s none did. Before filters were shared, all ended.

**Cause.** Each filter is spread by itself, in three or four rounds. A node passes `/health` long before it has them all, so nobody can wait for that.

No fix was tried. Spreading many filters in one message would shorten it. A failing `/health` would also keep payments from a node that can take them, so that needs a gauge or a check of its own.

**Test**, expected to fail: `a_member_that_has_crashed_is_healthy_only_once_it_has_its_copies`.
