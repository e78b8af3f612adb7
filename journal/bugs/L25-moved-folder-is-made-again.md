# L25: an archive's folder that was moved was made again, with its old id

Status: fixed

**Found by** the suite by chance, and shown as a loss by the archive tester: 749 of 1,119 receipted payments were only in the stray folder. [The first account](L-remade-archive-folder-regains-its-id.md) had no loss.

**Cause.** The storage checked the root, and then let the library make every parent of a head. `Archive::marked` took any head's id.

**Fix.** Each call opens the root, and works through that descriptor. An `Archive` stays bound to the folder in which it was found, so it never writes to a bare mount point either. A head gives its id only if its seal or a checkpoint is there too.

Holding the descriptor for good was rejected: the volume could then never be unmounted. Only the folder's identity is kept.

**Test.** Three in `crates/archive/tests/archive/moves.rs`. The three tests that had been eased round this now assert that no folder was made. Another helper checked that, and found them stricter.

**Cost.** Three more system calls for each request.
