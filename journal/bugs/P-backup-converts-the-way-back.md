# `backup` converts the only way back to 0.4.0

- **Found by** the review of promises, as a caveat of the changelog.
- **Cause:** The first run after an upgrade shut 0.4.0 out of the folder, and deleted the old backup. A nightly job did that unasked.
- **Fix:** Until `finalize-upgrade` the old backup stays beside the new one, and the folder stays open to 0.4.0.
- **Test:** `every_releases_node_folders_open_whole_and_go_on`.
- **Replaced tests:** That one, and those of `old_backups`, expected the conversion at once. They now finalize first. Another model checked the change.
- **Cost:** Room for both backups until then.
