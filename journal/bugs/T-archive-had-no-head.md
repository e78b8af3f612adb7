# A test found an archive with checkpoints and no head
Status: the cause is inferred

**Seen** once in CI, in `s3_that_is_encrypted_is_all_that_a_cluster_needs_to_pay_again`, about 20 s after its nodes had started, at a load of over 100. The test waited for the head to be current, and `restore` said `heads is empty`. The nodes' logs had no warning.

**Tried.** Twelve runs at a load of 175 each asked for the heads for 25 s while periods were stored. None met an empty listing. They had only four to fifteen heads by that point.

**The likely cause.** For its first 20 s only the leader writes a head, at low priority, and the log names a checkpoint before any head does. So the first head may not have been written yet.
**Not ruled out:** that a head was there, and went. By reading, a slow writer can reuse a head's number, and a node that had listed the old one then deletes the new.

**The test** now waits for a first head too, and still fails if one is there and goes. A model that did not write that checked it, and the assertion of `a_damaged_backup_fails_each_run_and_still_follows_the_chain`, which an idle block had upset in the same run.
