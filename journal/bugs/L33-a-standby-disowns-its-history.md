# L33: a standby that was away disowned all its history
Status: fixed

**Found by** the recovery tester. A promoted replica gave errors for 992 of 1,000 receipts that were on its disk.

**Cause.** A node that returns after its peers have trimmed, or skips a damaged segment, raises its base past its own files. The base came down again only by copying, which takes weeks at full size.

**Fix.** After each copied stretch, and at a start, the node reads the newest ignored file. If that has the log's own entries up to the base, it is taken back, and so on down. That also mends what 0.5.0 disowned. A copy from volumes now keeps to `upkeep.copy_rate`, which it ignored.

**Tests.** `a_replica_that_was_away_copies_only_what_it_missed`, and two in `crates/log/tests/bases.rs`, with a power cut at every step.

**Cost.** The old files are read through once, at the disk's speed.

**What remains.** If every peer is lost before the gap is copied, the older files stay ignored: a log has no gaps, and the annex needs a seal for each period before its last. `the_files_before_a_gap_that_nobody_can_fill_still_give_their_blocks` is expected to fail. No fix was built: it needs a second, read-only log.
