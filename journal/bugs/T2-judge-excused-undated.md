# T2: the judge excused `undated` for far longer than the manual

Status: fixed

**Found by** a review of the commits that changed tests.

**Cause.** The judge excused `undated` at any time after a restart that followed the block. A damaged node restarts by itself, unseen by the record, so after a flipped bit it was excused for good.

**Fix.** The fault run reads each node's log, and records when each run caught up, as a span of time. `undated` is excused only for a call that began within 2 s of that, or that may have lain unread in a pause, as before.

It does not judge which blocks may be undated in those 2 s, since the record does not show how old the node's `settled` file was. A test in `cli/tests/recovery/repeats.rs` covers that.

**Test.** `a_node_is_unsure_only_of_what_is_committed_and_only_after_a_restart_or_a_pause` now requires a violation in both cases, and failed with the old judge.

**Cost.** A record has one more kind of event. One that an earlier release made lacks it, so its `undated` answers after a restart are now judged to be violations.
