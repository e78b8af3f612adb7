# H: one flipped bit in the only archive's id ended archiving for good
Status: fixed

**Found by** the tester of faults, a model, soon after nodes began to trim. No release has it.

**Cause.** A place with no sound id was a new archive, to be read back from period 0. That needs a node's log, or another archive, to say what each seal must be. Neither was left, so no period was ever added again.

**Fix.** The id is taken back from the newest head. A place that was emptied has none, and is still a new archive.

**Test.** `the_only_archive_keeps_its_id_when_that_is_lost_or_damaged`, in `archive/tests/archive/heads.rs`, failed before.
