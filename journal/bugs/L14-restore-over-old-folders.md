# L14: a restore that was copied over the old folders was undone
Status: fixed

Found by the operator's tester. After `restore --to-block` and the manual's `rsync` to the same hosts, the nodes served all 100 dropped payments, or
waited for ever and advised `resume --lost`.

**Cause.** The copy leaves whatever it does not replace: later segments, a commit mark, a halt, `keys/removed`. The node took them for its own. A
folder from `init` or `add-node` had the same fault.

**Fix.** `init`, `restore`, `add-node` and `replace-node` give each folder a `packing-list` of its `data/` and `data/log/`. A node's first start fails if it finds more, names
the files, and says to move the folder aside and copy again. Otherwise it deletes the list. Stamping `data/` with its cluster would not have covered
the folders of earlier versions, which are the likeliest to be lying there. The node does not set leftovers aside by itself: the copy has already
overwritten a part of what may be the last data of the old cluster, and the operator should learn that before doing it to every host.

**Test.** `a_restored_folder_that_is_copied_over_an_old_one_is_refused` in `operator/restores.rs` failed on 0.3.0,
and its twin for a newcomer without the fix. The script exits 0, with
`election` and `control` too.

**Cost.** One more file until the first start.
