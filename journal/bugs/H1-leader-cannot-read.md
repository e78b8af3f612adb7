# H1: a leader that could not read its disk went on leading

Status: fixed

**Found by** the storage tester. The core tester later showed that a follower whose reads hang passed `/health`.

**How it showed.** With its store's files cut short, or its reads giving EIO, the leader refused every call to a cold contract, or left followers recovering. It logged nothing and had no alarm.

**Cause.** Every reader of the disk dropped its errors and tried again. Only writes were watched. And a short read of a part was an I/O error, which nothing repairs.

**Fix.**

- The disk keeps the reads that failed, whoever made them. The thread that probes the disk makes them again four times a second. While one fails, or while the probe's own read has been out for 10 s,
  the node logs the cause, raises the disk's alarm, fails `/health`, hands over, and is the last choice to lead. It still stores entries and votes.
- A part that is cut short is damaged, and is replaced from a peer.

Background reads and the archive are left out. Otherwise one bad sector that only the scrub meets would take a node from its clients.

**Tests.** `cli/tests/unreadable.rs`, on a real cluster, and `a_part_that_is_cut_short_under_an_open_store_is_damaged` both failed before the fix. All three scripts and their controls exit 0.

**What the fix broke.** The costs tester put a sound copy in place of a log file with a bad sector. The node read the copy, but went on retrying the old file, and stayed out of service until a restart.
A failed read is now forgotten once its path leads to another file. The store does not open a new file, though. So a read that fails in a file that is already replaced counts until its owner closes it.
`a_failed_read_of_a_replaced_file_counts_only_while_the_old_one_is_still_read` in `disk/tests/files.rs` failed before. The tester's script and its control exit 0.

**A hang of any other file went unnoticed**, the core tester found: a leader whose reads of its log hung went on leading, and two followers never caught up. Only the probe's own read was timed.
The disk now times every read while the kernel has it, those in the background too. That costs a blocking read two short locks, and the others one comparison each time that their thread looks.
`a_leader_whose_reads_of_the_log_hang_gives_up_the_lead` failed before. The script and its control exit 0. No test holds up an asynchronous read, which takes a real device.

**Cost.** A node with one bad sector that a client needs takes no payments until that read works, or its file [is replaced](../bad-sectors.md). Each read that ends is tested for an error once more.

**A failing archive took the node out of payments**, which the control of the hung archive's script showed once both fixes were together. The alarm passed over files outside `data/`, but archived ones are read through
links in it. Links are now passed over too. `a_read_that_fails_in_the_archive_is_no_fault_of_the_nodes_disk`, in `crates/node/src/vitals/disk.rs`, failed before.
