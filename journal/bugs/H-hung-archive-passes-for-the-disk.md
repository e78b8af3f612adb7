# H: an archive that hung under the archiver passed for the node's own disk
Status: fixed

**Found by** a tester's lead, and then shown on real nodes. After 10 s the node said that it could not read its data, and took no payments. With a shared volume, all could do so at once.

**Cause.** A file counted as another volume's only if it was opened through a link. The archiver and the repair also open files there by their own paths.

**Fix.** The node tells its disk which folder is the archive's.

**Test.** `an_archive_that_hangs_under_the_archiver_is_not_taken_for_the_nodes_own_disk`, in `rejoin/archive.rs`, failed before.

**Cost.** One comparison of paths when a file is opened.
