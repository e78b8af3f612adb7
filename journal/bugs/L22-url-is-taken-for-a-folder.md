# L22: a backup to a URL stayed on the local disk

Status: fixed

**Found by** the tester who played a new user. `backup --to s3://ledger/backup` succeeded, and made a folder named `s3:`.

**Cause.** Any text is a relative path.

**Fix.** Every flag whose type is a path refuses `SCHEME://`. The rule is put on the parsed command tree, and not on each flag, so a new flag cannot forget it. A flag that comes to take URLs has another type.
`./s3://x` still names a folder. The one setting that is a path, `upkeep.archive`, already had to be absolute.

**Test.** `crates/cli/tests/urls.rs`, over ten flags.
