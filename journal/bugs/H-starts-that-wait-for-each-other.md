# Four starts that waited for ever
Status: fixed

**Found by** the storms on bad volumes. 0.4.0 has all four. None loses anything.

| What happened | Seeds | Cause | Fix |
|---|---|---|---|
| Two of five nodes had a bad sector in their last segments, and a cold start never ended | About 1 in 1,000 | A node blanks the sector if all others answer, or if it has the best log. Otherwise it votes by what it can read. But with no sound commit mark it has nothing to vote by, and two such nodes waited for each other | A node that has nothing to vote by blanks the sector once a majority answers. Only a minority can see that |
| A node stayed down beside a working cluster | 1 in 8,000 | Its copy had to cut a sealed segment whose footer was damaged. That waits for a repair, and a start repaired only what the store asked for | Any step that fails on a damaged entry is followed by its repair |
| No node had both a store and a log, and even a forced start waited | About 1 in 1,000 | A node takes entries from peers that are still opening only to reach its store's position, and these stores had applied nothing | The first entry counts as that position |
| A node asked for a forced start, though every peer had the entry | 1 in 1,500 | It died while it set aside a stale segment and the one after. That went newest first, so the next run took the stale one for its log's end, and for committed | Segments are set aside oldest first, so a crash leaves a gap |

**Test.** `bad_volumes_break_no_promise`.

**Cost.** None.
