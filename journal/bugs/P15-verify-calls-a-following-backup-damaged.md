# `verify` calls a following backup damaged

- **Found by** the testers of backups and of other projects' reports.
- **Showed:** It failed on a checkpoint that a later run had deleted.
- **Cause:** It kept to the head that it first read.
- **Fix:** It reads checkpoints first, and begins again with a newer head of the same chain, up to 20 times.
- **Test:** `operator/going_back/`: `a_check_goes_on_when_…`, which was not run without the fix.
- **Cost:** None.
