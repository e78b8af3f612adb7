# A member whose peers had all changed restarted for ever

**Found** in the [break test](../break-test-of-0.5.0.md), first on a stale replica that a forced start had promoted. The plain case is a member that is down while the other four are replaced, and the new ones trim.
In three runs of three it restarted 37 or 38 times in a minute, and never served.

**Cause.** A start asks for a donor at once, among the nodes that it knows. These were all gone, and the new members dial it only every 250 ms. So it opened its old store, heard from the leader that its entries were dropped,
and restarted to copy them, which forgot who had dialled. The timing repeats, so it lost that race each time.

| Option | Verdict |
|---|---|
| Wait whenever a search finds no donor | Not built. In a cold start no node is a donor at first, so each would be slower |
| Hand the dialled addresses to the next run | Not built. It needs no clock, but is one more thing that a restart carries |
| **Wait up to a second while no majority of its known members is linked** | Chosen. An ordinary start has those links in milliseconds, and a cold one could not go on without them |

Nobody dials a replica. One whose known nodes have all left needs a present one in its `cluster.members`.

With the fix, the same three runs served after about 2 s, with no restart.

The test is a race that a slow start wins. On a crowded machine it passed four times of four without the fix, so only those runs have shown the failure: `a_member_rejoins_after_every_node_that_it_knew_has_left_and_the_rest_have_trimmed`.
