# H: `verify` passed a backup that `restore` refused
Status: fixed

**How it showed.** A backup had lost `cluster.pem`. `verify` exited 0, and `restore` said that the folder was no backup.

**Cause.** The two commands each had their own checks. `verify` also never read the settings and the retired programs in `notes.json`, which in a backup of 0.3.0 have no digest,
and it passed an unreadable end of such a backup's log.

**Fix.** `restore` opens a backup through `Source`, in `cli/src/operate/backup/source.rs`, and `verify` and `replay` do the same with any folder that has no `forewarn.toml`.
They also fail on a `cluster.pem` that does not match its hash in the notes, and on lost notes. The next `backup` writes either file again.

**Tests.** `a_check_fails_on_a_lost_or_damaged_file_beside_the_chain_and_the_next_run_mends_it` and `notes_without_a_digest_pass_a_check_only_if_a_restore_takes_them`,
in `operator/backups.rs`, both failed before the fix.

**Cost.** One more field in `notes.json`. A bare copy of a node's `data/`, with no settings beside it, no longer passes `verify`.
