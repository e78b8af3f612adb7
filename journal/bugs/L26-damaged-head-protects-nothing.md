# L26: a damaged head was deleted, and so was all that it named

Status: fixed

**Found by** a reader of the code. A test then showed it.

**Cause.** `pin` deleted any head that it could not decode, and `collect` skipped it. It may have been the head of a history that was given up, and the bad read may have been passing.

**Fix.** Nothing is collected while a head is damaged. `pin` reads it again, marks every checkpoint that is there as spared, and only then deletes it.

The first fix kept the head, with an alarm until an operator deleted it. A storm's seed then never settled, and checkpoints would have piled up meanwhile.

**Test.** `all_that_a_damaged_head_may_have_named_stays_until_an_operator_says_otherwise` in `crates/archive/tests/archive/deletions.rs`. It replaces the first fix's test, and another helper checked that.

**Cost.** About three checkpoints of each history stay until an operator deletes their marks. `archive-damaged` says so for a while, and the node's log does.
