# L20: a volume that was mounted late was overwritten with a shorter log

Status: fixed

**Found by** the tester of promises: 200 of 200 receipts were erased with no crash, in 8 runs of 8. S3, a needless forced start after one start without the log's volume, is the same mistake.

**Cause.** A node that started on the bare mount point made an empty log there, and kept its catalogue in memory. Every later step went by path. Once the volume was mounted, a copy from a peer renamed its segments over the real ones.
The mount also hid `data/copied`, so the node voted with the copied log as if it were its own.

**Fix.** Three rules, of which each covers what the one before cannot.

1. *Wait for a known volume.* A data folder that is seen to be a mount point gets an empty mark beside `data/`. While it is marked and not mounted, the node opens nothing, and shows only what it remembers. This alone mends S3.
2. *Work on the folders that were opened.* The first start after an upgrade has no mark. So the node pins its four data folders by descriptor, reads the marks of an emptied disk through them, and restarts within half a second when a path leads elsewhere.
3. *Never rename over entries.* A seal fails if a file with entries has its next name.

An error in reading a marker was also taken for its absence, in `data/copied`, `log/garbled`, `archive-mount`, `filters-taken`, the packing marks and `remembered`. Each is now an error, a wait, or counts the disk as emptied.
An unreadable `data/unpacked` or `settled` still counts as a damaged one, which claims nothing.

**Options.**

| Option | Outcome |
|---|---|
| Look at the paths once a second, as a running node did | A copy of a young chain takes less than that |
| Compare each folder's inode before and after every open for writing, and refuse | [Built](../../experiments/checked-paths), and passed the log's tests. Dropped for descriptors, which leave no instant between the check and a rename |
| Tell a mount point by its device, as the archive did | It misses a bind mount from the same device, which one of the two reproductions uses. `statx` says it, and the archive now asks that too |
| Let a node without its volume vote as an empty disk | A majority of them would raise the alarm that advises `resume --lost`, with every block safe on a volume that only needs mounting |
| Go on if the bare folder holds a log | That is the old folder which was copied to the volume |

**Honest cases that now wait.** A cold start waits for a member whose volume is lost, until a new one is mounted or the mark is removed. So does a folder that is moved to a host without such a volume.

**Left.** A majority whose very first start with this rule is without `data/log/` still needs a forced start, which loses nothing.

**Tests.** `crates/cli/tests/recovery/volumes.rs`, and two in `crates/log/tests/log/strangers.rs`. They need no root: a mount is an atomic exchange of two names.
