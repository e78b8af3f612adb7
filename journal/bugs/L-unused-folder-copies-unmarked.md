# An unused folder copied a log, and passed for a sound disk
Status: fixed

**Found by** the storms on bad volumes: 2 of 4,000 seeds broke `HonestDisk`. 0.4.0 has it too. It is a hole in [the fix for L13](L13-copying-hides-an-old-disk.md).

**How it showed.** A node was deployed again with its first folder, and lacked part of its store. It copied a peer's log as far as that peer's commit mark, which was less than it had once acknowledged, and then voted as a sound disk.

**Cause.** The mark was made only if the donor, when it was found, had applied more than the first entry. In a cold start a donor whose store never flushed has applied nothing, and yet gives every entry up to its commit mark.
A donor can also move on between the search and the copy.

**Fix.** The mark is made inside the copy, before anything is added to an unused log.

**A second hole**, in no release, came with a later mixture of faults. The disk was full, so the start could not write the mark, and counted the disk as emptied only in memory. The core took that to mean that the mark was there.
It stored a term once there was room, and after a restart the disk was neither unused nor marked. The core now always writes the mark before an unused disk's first term.

**Test.** `bad_volumes_break_no_promise`, `an_unused_disk_that_was_full_at_its_start_is_marked_before_it_takes_a_term`, and `a_copy_that_hides_an_old_disk_is_found` for the checker.

**Cost.** None.
