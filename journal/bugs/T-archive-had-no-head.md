# A test found an archive with checkpoints and no head
Status: open. The cause is not shown

**Seen** once in CI, in `s3_that_is_encrypted_is_all_that_a_cluster_needs_to_pay_again`, about 20 s after its nodes had started, at a load of over 100. The test waited for the head to be current, and `restore` said `heads is empty`. The nodes' logs had no warning.

**Tried.** Twelve runs at a load of 175 each asked for the heads for 25 s while periods were stored. None met an empty listing. They had only four to fifteen heads by that point.

**One possible cause.** Heads are written at low priority, and the log names a checkpoint before any head does. So the first may not have been written yet.
**The other:** a head was there, and went. By reading, a slow writer can reuse a head's number, and a node that had listed the old one then deletes the new. That needs several writers at once. A first guess was that only the leader writes in the first 20 s, but the test's orders make every member do so.
A seeded test of interleaved calls of `pin`, in which the heads must never all be gone, would settle it.

**The test** now waits for a first head too, and still fails if one that it has seen goes. Its checker found the old wait wrong, since a sound cluster can be in that state, and noted that **the new one would pass over the second cause.** Another checked the assertion of `a_damaged_backup_fails_each_run_and_still_follows_the_chain`, which an idle block had upset in the same run.
