# The next run took over a write whose sync had failed
Status: fixed

**Found by** the core tester, on ext4 over thin volumes whose pools ran out. The nodes were stopped, given room, and started. With direct reads, two nodes could not read their logs' ends, and kept the cluster down.
With `disk = "io2"`, which reads through the page cache, all five committed an entry that no disk had, and a power cut then cost 21 of 21 receipts.

**Cause.** A failed write stayed in the file until the next attempt, 100 ms later. A start only synced what it found, but after a failed sync the kernel counts those pages as clean, and writes nothing.

**Fix.** A failed write is cut at once. A process can still end before that, so a start reads the last write, drops the kernel's pages, and reads it again. If the device gives anything else, the bytes are written anew and synced.
With direct reads the first read already fails, and the node [mends its log's end](../bad-sectors.md) from its peers.

The first version wrote back what it had read without checking it, so one wrong read could have spoilt a sound write. The records' checksums now come first:
`a_wrong_read_is_not_written_over_a_sound_last_write` failed before.

**Weighed and not built.** Always writing the last write again. That needs room on a file system that copies on write, and a node with a full disk must still open its log. Only dropping the pages would turn the loss into a wait.

**Tests.** `a_write_that_fails_leaves_nothing_for_the_next_run` failed before the fix. `a_last_write_that_only_the_kernel_holds_is_made_again` fails without the second write; it imitates the device.
The tester's script passes on real volumes, also when an unfixed program has left the failed write behind.

**Cost.** Three more reads at a start, after which the last segment is not in the page cache. Nothing on a write that works.
