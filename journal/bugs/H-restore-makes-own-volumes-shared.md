# After a restore from a backup, a volume on each node is never used

**Open.** The tester of the restore's fixes found it, and those fixes caused it. If the old archive was durable, `leave_archives` sets `archive_is_shared` without saying so. Five new volumes stayed empty, with the alarm `archive-unshared`.

No fix has been tried, and there is no test yet.
