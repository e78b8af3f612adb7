# H7: an old log under a newer store never recovered

Status: fixed

**Found by** the consensus and storage testers. Only `data/log` went back, to a copy that ended in an uncommitted block. The node said for ever that a committed entry was in no member's log.

**Cause.** Copying and mending took every entry up to the store's index for committed, and so refused to cut the dead one. But a log that never reached the store is not the log that the store was made from.

**Fix.** Such a log is believed only up to its commit mark. The alarm also keeps the first failure, which the second used to hide.

**Test.** `an_old_log_that_ends_in_a_dead_entry_is_copied_again_under_a_newer_store`, in `crates/cli/tests/recovery/waits.rs`, in a running cluster and in a cold start. It fails on 0.3.0. Both scripts exit 0.

**Cost.** None.
