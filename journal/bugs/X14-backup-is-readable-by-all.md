# X14: every user of the machine could read a backup

Status: fixed

**Found by** the tester who followed the manual.

**Cause.** Folders were made with the umask alone. So were an archive's.

**Fix.** The folders that are made in a home are closed to other users, but for `heads/`. Closing the home itself came first. The tester of fixes found that it stopped the restores and the thinning of another user's cluster in the same place.

Heads stay readable, as in 0.5.0. They hold one node's settings, operators' orders and the hashes of clients' keys. Another helper checked the test that this loosened. That test now fills a real archive, and checks every folder, and that no head has a block's bytes.

**Test.** `other_users_can_read_only_the_heads_in_a_folder` in `crates/archive/tests/archive/moves.rs`.

**Cost.** Folders that exist keep their modes, since somebody may rely on them.
