# `verify` passes damage, and fails on an accepted loss

- **Found by** the testers of archives, backups and leads.
- **Showed:** It passed with half of the blocks gone, a lost head, a bad summary or a bad page of the index. After `accept-loss` it always failed.
- **Cause:** It read nothing before the checkpoint that it fell back to, and no summaries. It knew nothing of accepted losses.
- **Fix:** It finds the gaps first, names them, and reads every other object, with the index's pages. Summaries must cover what the log says they do. A missing spare head still passes, since a killed writer leaves the same.
- **Test:** `operator/going_back/`: `verify_fails_on_a_lost_head_…`, `a_restored_cluster_lacks_just_…`. The accepted loss was shown only by the tester's script.
- **Cost:** More reads.
