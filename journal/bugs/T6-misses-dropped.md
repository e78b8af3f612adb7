# T6: measured misses left the manual with no new run

Status: fixed

**Found** when the project's history was read for weakened figures.

**Cause.** Three rewrites of docs/performance.md (07080c5, 512f866 and 3fffa43) replaced whole tables with newer runs, and rows that had not been run
again went with them.

**Fix.** They are back, under "Misses of 0.2.0 that have not been run again": the leader's power cut, the stall after an upgrade, `eviction` on
`checkout`, and `mix` after an overload. One more had gone the same way, the gap when four followers are cut off, and is back too. The figures are
copied from the page as it was before those commits. None was measured again, and no test applies.

**Cost.** None.
