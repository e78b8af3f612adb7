# `restart` from an old roster left newer members out, and exited 0
Status: fixed

**Found by** the operator tester. Those members kept the old program and settings.

**Cause.** Only the commands that change members brought `cluster.toml` up to date from the log.

**Fix.** `restart` does so too, and fails if a member is still not listed. So does `clear-halt`, which took such a member for one that does not answer, and advised emptying it.

**Test.** `a_restart_from_an_old_roster_leaves_no_member_out`, in `crates/cli/tests/members.rs`, failed without the fix.

**Cost.** None.
