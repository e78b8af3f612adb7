# X14: every user of the machine could read a backup

Status: fixed

**Found by** the tester who followed the manual.

**Cause.** Folders were made with the umask alone. So were an archive's.

**Fix.** A folder that is made at the top of a place is closed to other users. One `chmod` there opens it again.

**Test.** `other_users_cannot_enter_what_is_stored_in_a_folder` in `crates/archive/tests/archive/moves.rs`.

**Cost.** Folders that exist keep their modes, since somebody may rely on them.
