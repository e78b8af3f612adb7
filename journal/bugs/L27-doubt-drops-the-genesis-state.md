# L27: a retry dropped a sound genesis state that was never checked

Status: fixed

**Found by** the tester of operators' tools, by reading. A test then showed it.

**Cause.** After `--no-verify`, a run that doubted the backup left out every unchecked checkpoint. Nodes that have trimmed cannot give the oldest again.

**Fix.** That one is added up to its root, and goes only if it is wrong.

**Test.** `a_run_in_doubt_keeps_a_sound_oldest_checkpoint_that_was_never_checked` in `crates/archive/tests/archive/backup_faults.rs`.
