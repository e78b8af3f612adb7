# L25: a bare mount point passed for its volume

Status: fixed

**Found by** the tester of outside services. Under the unit, a node whose archive's volume was missing copied all history to the system disk.

**Cause.** systemd binds each of `ReadWritePaths` onto itself, and that counted as a mount. So it did for `data/`. Shared archives had no check at all.

**Fix.** A mount whose root is the very folder beneath it is no mount point: the parent's entry gives that inode. Shared folders are noted in `archive-mount` too.

0.5.0 noted plain folders that were only bound to themselves, and those must go on working. So such a folder passes if it holds a node's files. At first any file would do, and the tester of fixes got past with one named `NOT_MOUNTED`. One that 0.5.0 has already filled cannot be told from a plain one.

**Test.** Both in `crates/cli/tests/mounts.rs`. They make the bind mount by hand, and run no systemd.

**Parents.** At first only the archive's own folder was checked, so one of that name beneath an absent volume was filled. Its parents are now noted too. They count only while the folder holds no archive, since a machine's mounts may change. `an_archive_is_not_begun_in_a_folder_beneath_its_bare_mount_point` shows it.
