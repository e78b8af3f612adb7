# A restore declares a backup's folder durable

- **Found by** the tester of operators' tools.
- **Showed:** After `--as-archive` the nodes trimmed new blocks onto the backup's one disk.
- **Cause:** `read_from` set `archive_is_durable` for a lone place. The first draft of the fix for merged archives kept that mistake.
- **Fix:** It sets `archive_is_shared`, and says how to let the nodes trim.
- **Test:** `operator/going_back/`: `new_nodes_get_no_archive_…`.
- **Cost:** Such a cluster's logs grow until the operator adds an archive, or gives that word.
- **Replaced test:** `a_backups_old_periods_are_repaired_…` relied on that setting. It now asserts its absence, and gives the operator's word. Another model checked the change, and found that it removes no assertion.
