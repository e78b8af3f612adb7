# P15: a lost reply was blamed on another run

Status: fixed

**Found by** the testers of outside services and of other projects' reports.

**Cause.** The repeated put of a head met itself.

**Fix.** The head is read back. It has a random field for each run, since two runs would otherwise write equal bytes, and that write is their only lock.

**Test.** `a_head_that_was_put_twice_is_the_runs_own` in `crates/archive/tests/archive/backup_faults.rs`.
