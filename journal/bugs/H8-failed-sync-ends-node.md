# H8: failed syncs ended a node

Status: fixed

**Found by** the storage tester. After 6 s of failing syncs a follower restarted itself, and exited with "cannot open the log". So did a start on a full disk with a damaged log.

**Cause.** `Site::open` waited for peers, but returned every error of its own disk.

**Fix.** Opening the log, the manifests and the ledger is repeated, with an alarm, while the error is a full disk, a quota, a limit on file sizes or `EIO`. Wrong permissions and the like still end the start.

A later tester saw a node end in the same way after ext4 had turned read-only. That is now waited out too (`a_volume_that_has_turned_read_only_is_waited_for`, which fails with the fix taken out). A new process on such a volume
ended still, since it could not open `lock` for writing. It now locks that file through a descriptor that only reads, and waits with the same alarm. `a_start_on_a_volume_that_is_read_only_waits_for_it` failed before.
A folder that has never run has no such file, and is refused with the cause.

**Test.** `a_start_that_cannot_write_waits_for_room`, in `crates/cli/tests/recovery/waits.rs`, which fails on 0.3.0. The script exits 0.

**Cost.** None.
