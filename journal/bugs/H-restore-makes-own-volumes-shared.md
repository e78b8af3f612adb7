# After a restore from a backup, a volume on each node is never used

- **Found by** the tester of the restore's fixes, which caused it.
- **Showed:** Five new volumes stayed empty, with the alarm `archive-unshared`.
- **Cause:** If the old archive was durable, `leave_archives` set `archive_is_shared`, for a folder that nobody had named yet.
- **Fix:** With the old archives goes all that was said of them.
- **Test:** `operator/going_back/`: `new_nodes_get_no_archive_…`.
- **Replaced test:** That one asserted the wrong setting. It now asserts the right one for each kind of restore. Another model checked the change, and found it as strict.
- **Cost:** None.
