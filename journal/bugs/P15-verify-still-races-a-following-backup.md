# P15: `verify` still called a following backup damaged
Status: fixed

**Found by** running the tester's script again, on a quieter machine. In each of five runs, 3 of 40-47 checks failed with `….checkpoint is missing or damaged`. At rest the backup passed.

**Cause.** [The first fix](P15-verify-calls-a-following-backup-damaged.md) began again with each newer head, 20 times, and then reported the last error. A check lists every period before it reads a checkpoint, so as the chain grew it lost every race.
Under `strace`, each check that failed had read 22 or 23 heads. The first guess, a path that does not read the head again, was wrong.

**Fix.** After two tries a check reads only the checkpoints that the writer has left in place, and a backup keeps its oldest for good. It begins again only if the new head does not name the missing object, so real damage is reported at once. If it still loses, it says that this shows no damage.

The same kind, found by reading:
- A reader of a live archive did not follow a tail that the nodes had replaced, as a backup's reader did.
- `restore` copied the whole log before it read the state, so that a slow one lost its checkpoint, and copied the log again. It now reads the state first, and tells a replaced checkpoint from a damaged one.

**Tests.** `a_check_ends_though_each_recent_checkpoint_is_replaced_before_it_is_read`, which failed without the fix, and `a_reader_gets_every_entry_though_the_nodes_have_replaced_its_tail`.

**Cost.** A check that is slower than the writer applies every block from the oldest checkpoint, and leaves the recent ones to the backup's own check.
