# The benchmark reported 0 pages a second of a node that went on serving
Status: fixed

**Found by** a run on nine machines. `--statements 2000` gave "1912 pages/s, 879 failed" in one phase, and "0 pages/s, 19999 failed" in the next. It looked like a node that had collapsed.

**Cause.** The generator has connections enough for pages of 100 ms, and sends the oldest page that is due. It put each answer in the phase in which the page fell due.
Once it was a phase behind, every answer went to an earlier phase, whose rate was then too high. Pages that it never sent were called failed.

**Fix.** A phase's rate counts the pages answered in it, and unsent pages are counted apart. The load and the times are unchanged.
On one machine the same command gave 0 and 0 pages a second before. Now it gave 960 and 778, where the nodes' own count of calls rose by about 1,050 and 760 a second.

**The node needed no fix.** [It keeps its rate and refuses the rest](../statements.md#past-a-nodes-capacity).

**Test.** `a_node_that_serves_half_the_rate_is_reported_at_that_half_in_every_phase`, which gave 10 and 0 for 5 and 5 without the fix.

**Cost.** None.
