# A restore drops the archive's key

- **Found by** the user tester.
- **Showed:** The next archive was in the clear.
- **Cause:** Leaving the old archives also cleared `archive_key_file`.
- **Fix:** The key stays, and the command says so.
- **Test:** `operator/going_back/`: `new_nodes_get_no_archive_…`.
- **Cost:** None.
