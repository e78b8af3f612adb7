# A full disk's unstored entries kept a restarted cluster down
Status: fixed

**Found by** the core tester, a model.

**How it showed.** Nine disks filled under load. Five machines got room and a restart, and four ran on. The five waited for ever for "the newest log", on a full node.

**Cause.** That node answered polls by its log in memory, which ended in an entry that it could not write. The others take an end from the disk ([H6](H6-cold-start-waits-for-a-copy.md)), where it was not.

**Fix.** A node whose disk is full or hung answers and votes by what it has stored, or knows to be committed. It has acknowledged no more, so this is the vote that it would cast after a crash.
Serving the entries from memory was the other option, and needs a second source for both entries and pieces.

**Test.** `a_cold_start_does_not_wait_for_entries_that_a_full_disk_never_stored`, in the simulation, failed before. The tester's script exits 0.

**Cost.** None.
