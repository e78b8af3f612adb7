# H25: backups never ended on a cluster that trims

Status: fixed

**Found by** the backup tester. Each donor sent its whole state, and then lacked that state's block.

**Cause.** The donor took no pin on its log. The tail lost the same race while periods were copied.

**Fix.** It pins its log while it sends a state or a tail. A tail that has gone is taken from the periods that now hold it. A pin for every call was rejected: a first backup would stop trimming for days.

**Test.** `a_donor_keeps_the_log_that_a_backups_state_needs_however_long_that_takes` in `crates/cli/tests/rejoin/bases.rs`, and `a_tail_that_the_donor_has_trimmed_meanwhile_is_taken_from_its_periods`. The first passed on 0.5.0 until it also asserted where the donor's log begins.

**Cost.** The donor's log grows while its state is copied.
