# A restore merges its source with the old archives

- **Found by** the backup tester, and the user tester.
- **Showed:** A drill wrote into the live archive under the backup's key. A restore from a copy left one folder, which passed for each node's own volume.
- **Cause:** `read_from` put `--from` before the old list, and compared only whether there was a key. Nothing could say that a lone folder is shared, but not durable.
- **Fix:** A new source becomes the only archive. The setting `archive_is_shared` keeps a lone folder shared.
- **Test:** `operator/going_back/`: `new_nodes_get_no_archive_…`, `a_cluster_that_is_restored_from_a_copy_…`.
- **Cost:** One more setting.
