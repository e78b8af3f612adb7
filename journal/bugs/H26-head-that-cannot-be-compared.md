# H26: a head that named a thin period jammed all later ones

Status: fixed

**Found by** the tester of leads: 62 heads and 11 checkpoints piled up.

**Cause.** `pin` ended at the first head whose last entry it could not read.

**Fix.** That head stays, and the others are dealt with.

**Test.** `a_head_that_cannot_be_compared_holds_up_no_other` in `crates/archive/tests/archive/deletions.rs`.
