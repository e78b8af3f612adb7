# A restored cluster's first folders passed for sound disks
Status: fixed

**Found by** the operator tester, a model.

**How it showed.** Three of five machines of a restored cluster were deployed again from the folders that `restore` had made. The cluster started by itself without 20 of 20 receipts. After `init` it waits.

**Cause.** An unused disk was known by its term being 0, and a cluster that has run by a log longer than one entry. Both are true only of `init`'s log.

**Fix.** Both now go by the entry with which `init` or `restore` ended the log (`LogShape::is_unused`). So do the three rules that keep a disk from losing that sign: the mark before a copy ([L13](L13-copying-hides-an-old-disk.md)),
the refusal to take another's end, and a first start's wait until every voter has stored the term.

**The first version lost receipts itself**, after `init` too, in three of 23 runs of its own test on a loaded machine. A node that votes while it copies judged its log anew at each answer, and so stopped being unused with the first entry
that it copied. It now judges once, before the copy. `unused_disks_do_not_pass_for_sound_while_they_are_still_copying` holds the copies halfway, and failed before.

**Tests.** The two `a_restored_clusters_unused_disks_do_not_pass_for_sound_...`, in `crates/cli/tests/recovery/signs.rs`, failed before. The tester's script exits 0, and so does its control.

**Cost.** A restored cluster's first start needs a working disk on every member, as any first start does.
