# P2: `restart` kept the old program behind a symbolic link
Status: fixed

Found by the tester of guards. A node was started through a link, a new program was renamed over the link, and `restart` exited 0 with the node
on the link's old target.

**Cause.** The node remembered `current_exe()`, in which links are resolved. The devnet started its nodes by that path too.

**Fix.** Both use the path that was started (`AT_EXECFN`), made absolute with no link followed.

**Test.** `a_program_that_replaces_a_link_is_run` in `operator/restarts.rs` failed on 0.3.0. `restart-keeps-old-program-behind-symlink` and its
control exit 0.

**Cost.** None.
