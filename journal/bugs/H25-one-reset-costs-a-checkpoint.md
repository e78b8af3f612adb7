# H25: one reset connection threw a whole checkpoint away

Status: fixed

**Found by** the tester of outside services. 400 GB take about 25,000 puts.

**Cause.** The library does not repeat a conditional put after a reset, and gave up on a 503 in 0.25 s.

**Fix.** A write is tried again until its deadline, and a read for an eighth of it.

A backup's state had [the same fault](H25-state-is-copied-again.md).

**Test.** `a_put_outlasts_resets_and_a_busy_server` in `crates/archive/tests/archive/replies.rs`.
