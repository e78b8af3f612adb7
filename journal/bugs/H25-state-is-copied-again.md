# H25: a backup's state was copied again after its call broke
Status: fixed

**Found by** the tester of outside services, with [the same in an archive](H25-one-reset-costs-a-checkpoint.md).

**Cause.** The state is one call to the donor, which kept nothing. At 400 GB, a link that resets every hour never gave a backup.

**Fix.** The asker calls again with the digests of the parts that it has stored, for as long as each call gets further than the last. The donor scans again, and only names a part that the asker has. It keeps the snapshot for 90 s, so that the parts are the same. Any other snapshot is still right, and only slower, as is a donor of 0.5.0.

**Test.** `a_part_of_the_state_that_has_arrived_is_not_copied_again_after_a_break`, which was expected to fail.

**Cost.** After a broken call, the donor keeps that snapshot's files and its log for 90 s more.

**Not covered.** A donor that cannot be called at once gives way to the next, which begins again. So does a new run.
