# L27: thinning took the write sets of a restored cluster that had yet to start
Status: fixed

**Found by** reading [the fix for other histories](L27-thinning-strips-other-histories.md), and then shown on real nodes.

**How it showed.** The old cluster dropped write sets between `restore` and the new one's first start. The new one then gave an error for old state, for good. No answer was wrong, and its `verify` and its backups worked.

**Cause.** Thinning learns of another cluster from its folder, which only its nodes made.

**Fix.** `restore` leaves a note in the old cluster's folder. Thinning spares all while the new cluster shows no head, and its alarm names the note.

**A fix that failed.** At first it wrote the new cluster's marker, and so made its folder. A tester, a model, ran `restore` as root, and the nodes' own user could then write nothing there. `a_restore_makes_no_folder_in_the_archive` guards that.

**Tests.** `a_restored_cluster_keeps_the_write_sets_that_its_ancestor_drops_before_it_starts`, which fails on the earlier program, and `thinning_spares_the_write_sets_of_a_restored_cluster_that_has_yet_to_start`.

**The note came last, and could be left out.** It is now written before the copy, and is deleted if that fails. A restore that cannot write it fails, unless it is given `--read-only`. A node's own volume gets one too, and so does each other archive of the new cluster that the command reaches. Those are not required, since a disaster may have taken them, and the first keeps all. `a_restore_leaves_its_note_in_every_archive_or_fails` and `a_restore_from_a_volume_leaves_its_note_there` fail on the earlier program.

**A limit.** With `--read-only` the old cluster cannot learn of the restore. `thinning_spares_an_unstarted_cluster_whose_restore_could_not_write_to_the_archive` shows it.

**Cost.** A restore that is never started keeps `drop-write-sets` from freeing room, with an alarm, until its note is deleted. So does any restore from a volume, which never gets a head of the new cluster.
