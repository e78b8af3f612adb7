# A restore revives a removed client

- **Found by** the testers of backups and leads.
- **Showed:** With a backup beside the archive, or `--to-block` before damage, a removed key paid.
- **Cause:** Decrees were put back only from an archive. A backup had none, and unread orders drew only a warning.
- **Fix:** A backup's head has decrees, and the later ones are always put back. With none, unread entries fail the command, unless it has `--lose-later-orders`.
- **Test:** `operator/going_back/`: both `restrictions_outlast_…`.
- **Cost:** None.
