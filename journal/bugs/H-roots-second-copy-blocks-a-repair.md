# H: after a second copy by root, a node could not replace its store
Status: fixed

**Found by** the operator's tester. The manual's `rsync` was run again, without the `chown`. The node served on. When it later needed a checkpoint, it deleted its own store and stayed down, with `Permission denied`. No receipt was lost.

**Cause.** The copy left `data/store/packed/`, which was root's. A new store replaced the whole folder, and that could not be deleted.

**Fix.** A new store replaces the files in the folder, with the manifest last, as every other assembly of a store does.

**Weighed and not built.** Renaming the old folder aside. A crash would then leave a whole store that nothing removes.

**Test.** `a_store_is_replaced_without_deleting_a_folder_in_it` failed before. It has no second user, so the refusal itself is shown only by the tester's script, which exits 0 in both modes and as a control.

**Cost.** Two more syncs in a copy. Root's files keep their room until the next `chown`.
