# A segment with a false name is never repaired
Status: fixed

**Found by** the simulation, whose storms then left such files out. An old copy of `data/log/` was put over the newer files. One of its segments began among entries that never committed. With those files back in the storms, 6 of 1,500 seeds ended with a log that could not be repaired.

**Cause.** A segment's name gives its first entry and its first block. The old name counted other blocks than the log has there. So no footer could fit the segment before it, and no block could go into it.

**Fix.** When a repair fails, both of the segment's bounds are checked against the next block in a peer's copy of this log. A false one is renamed to `.foreign`, and the segment before takes over its entries.

**Tests.** `segments_with_false_names_are_set_aside` has those six seeds. 3,000 seeds of `bad_volumes_break_no_promise` pass.

**Cost.** Up to two more fetches after a repair that fails.
