# P: a refused permission passed for a full disk
Status: fixed

**Found by** the tester of the storage fixes, whose second `rsync` took a running node's folders from its user. The alarm was "the disk is full, failing or hung".

**Cause.** The log's writer and the applier kept only that they were stalled, and one text stood for every cause.

**Fix.** Both keep their last error. The alarm says whether the disk is full, read-only, hung or fails reads, or a permission is lacking, and gives the system's error. Two messages about other nodes, whose cause is not known, now allow for it.

**Tests.** `a_refused_permission_is_not_taken_for_a_full_disk`, in `crates/cli/tests/unreadable.rs`, failed before. `an_applier_that_is_stuck_names_the_cause` has the applier's texts.

**Cost.** None: a payment takes no lock for this unless the node is stalled.
