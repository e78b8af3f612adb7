# A forced start was refused for two histories in an archive that had one
Status: fixed

**Found by** the tester of the operator's tools, a model. A forced start gave up the record of a new archive's last periods, so the nodes wrote a shorter head beside the longer. A second forced start was refused. An archive that was put back from a snapshot showed the same after `accept-loss`, until it had a checkpoint.

**Cause.** A head takes another's place only if it has a checkpoint, since a restore needs one. So a newest head with none was never compared with the others.

**Fix.** A forced start compares them, by the digests of the shorter one's last entries, and takes its orders. Heads on two chains are refused as before. `restore` still lists both.

**Test.** `two_heads_with_no_checkpoint_are_two_histories_only_if_they_lie_on_two_chains`, in `crates/rejoin`.

**Cost.** A read of one object for each such head.
