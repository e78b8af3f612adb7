# A bad sector where the log must write next stops that node's writes
Status: fixed, unless a truncation ends in a sector that is bad already

**Found by** the simulation, whose operator had to restart the node. Nothing was lost.

**Cause.** An append usually begins in the middle of a page. If that page has left the cache, the kernel reads it first, so the write fails with the read. So did the footer, without which the segment could not be written anew.

**Fix.** The writer keeps what the file has in its last page, at most 4 KiB. When a write fails as unreadable, it writes that page whole, with the new bytes. That needs no read, and restores the sector's records too.

**Weighed.** Restarting the node: several might do so at once, and then none may blank its sectors. Padding every write to a page: up to 4 KiB for each of some 600 writes a second.

**Test.** `an_append_gets_past_a_bad_sector_at_the_end_and_restores_it`, on the simulated volume. It was not tried on a real device.
