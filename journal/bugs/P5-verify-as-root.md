# P5: `verify` as root locked the service out
Status: fixed

Found by the tester of guards. Root checked a folder before its first start, and the node then ended with "lock: Permission denied".

**Cause.** Whoever first takes a folder's lock makes the file.

**Fix.** The lock is given to the folder's owner whenever root takes it, which also mends a folder that 0.3.0 left so. A link in its place is not
followed, since root would otherwise give away the file that it names.

**Test.** `a_check_leaves_its_lock_to_the_folders_owner` in `operator/restores.rs`, run as root, failed on 0.3.0. The script and its control exit 0.

**Cost.** None.
