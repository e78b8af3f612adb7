# An unused folder copied a log, and passed for a sound disk
Status: fixed

**Found by** the storms on bad volumes: 2 of 4,000 seeds broke `HonestDisk`. 0.4.0 has it too. It is a hole in [the fix for L13](L13-copying-hides-an-old-disk.md).

**How it showed.** A node was deployed again with its first folder, and lacked part of its store. It copied a peer's log as far as that peer's commit mark, which was less than it had once acknowledged, and then voted as a sound disk.

**Cause.** The mark was made only if the donor, when it was found, had applied more than the first entry. In a cold start a donor whose store never flushed has applied nothing, and yet gives every entry up to its commit mark.
A donor can also move on between the search and the copy.

**Fix.** The mark is made inside the copy, before anything is added to an unused log.

**Test.** `bad_volumes_break_no_promise`, and `a_copy_that_hides_an_old_disk_is_found` for the checker.

**Cost.** None.
