# L26: a damaged head was deleted, and so was all that it named

Status: fixed

**Found by** a reader of the code. A test then showed it.

**Cause.** `pin` deleted any head that it could not decode, and `collect` skipped it. It may have been the head of a history that was given up, and the bad read may have been passing.

**Fix.** It stays, nothing is collected meanwhile, and `archive-failing` says to put it back or delete it.

**Test.** `a_damaged_head_stays_with_all_that_it_may_name_and_an_alarm_until_it_is_deleted` in `crates/archive/tests/archive/deletions.rs`.

**Cost.** If both copies of the live head are damaged, the nodes write a new one, but an operator must delete the old.
