# L27: a backup dropped its tail for a period that lacked those blocks

Status: fixed

**Found by** the tester of leads. After `accept-loss --period`, a run exited 0, and 32 receipted payments were nowhere.

**Cause.** A seal was taken for its period.

**Fix.** A backup that holds blocks is not continued across a period that arrives thin or with holes. Whatever replaces a piece of the tail is read back first, even with `--no-verify`. The head records the gaps that a new backup received, and blocks after them are checked.

**Test.** `a_tail_does_not_give_way_to_a_period_that_lacks_its_blocks` in `crates/archive/tests/archive/backup_faults.rs`.

**Cost.** Such a backup needs a new folder. A period that replaces a tail is read once more.
