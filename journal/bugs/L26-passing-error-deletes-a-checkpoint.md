# L26: a passing error deleted a sound checkpoint

Status: fixed

**Found by** the tester of outside services: three 503s cost a backup its oldest checkpoint. A reader of the code found that one false 404 did the same in an archive.

**Cause.** The backup's scrub took any error for damage, and discarded its second read's answer. `checkpoint::review` read once.

**Fix.** `Archive::is_lost` needs further reads and a listing to agree. A storage that does not answer fails the run. An unreadable checkpoint gives way only to one that has been read back. The oldest, which no node can give again, stays, and each run fails and names it.

**Test.** `an_oldest_checkpoint_that_cannot_be_read_stays_and_fails_each_run` and `no_mishap_or_burst_…` in `crates/archive/tests/archive/backup_faults.rs`, and `a_checkpoint_that_reads_miss_is_not_given_up_while_it_is_listed`.

**Cost.** An archive's checkpoint that stays unreadable keeps `archive-failing` up until two later ones have replaced it.
