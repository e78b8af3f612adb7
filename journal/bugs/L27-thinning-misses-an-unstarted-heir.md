# L27: thinning took the write sets of a restored cluster that had yet to start
Status: fixed where `restore` can write to a shared archive

**Found by** reading [the fix for other histories](L27-thinning-strips-other-histories.md), and then shown on real nodes.

**How it showed.** The old cluster dropped write sets between `restore` and the new one's first start. The new one then gave an error for old state, for good. No answer was wrong, and its `verify` and its backups worked.

**Cause.** Thinning learns of another cluster from its folder, which only its nodes made.

**Fix.** `restore` leaves a note in the old cluster's folder. Thinning spares all while the new cluster shows no head, and its alarm names the note.

**A fix that failed.** At first it wrote the new cluster's marker, and so made its folder. A tester, a model, ran `restore` as root, and the nodes' own user could then write nothing there. `a_restore_makes_no_folder_in_the_archive` guards that.

**Tests.** `a_restored_cluster_keeps_the_write_sets_that_its_ancestor_drops_before_it_starts`, which fails on the earlier program, and `thinning_spares_the_write_sets_of_a_restored_cluster_that_has_yet_to_start`.

**Left.** The old cluster cannot learn of a restore that may not write there, which says so. `thinning_spares_an_unstarted_cluster_whose_restore_could_not_write_to_the_archive` is expected to fail. Nor is an archive other than `--from` marked, or a node's own volume, where no head would ever end the wait.

**Cost.** A restore that is never started keeps `drop-write-sets` from freeing room, with an alarm, until its note is deleted.
