# L13: copying a log erased the signs of an unused or old disk

Status: fixed

**Found by** the consensus tester. Five holders came back with their first folders, or with an old `data/` beside a current `remembered`. On a chain of over two segments each copied a lagging peer's log, and the cluster started without 20 of 20 receipts.

**Cause.** The core judged a disk when it started, which was after the copy.

**Fix.** `Site::open` writes `data/copied` first, and only catching up removes it:

- before anything is mended, if the log never reached the remembered entry, or the store's;
- before a copy lengthens a log that has never seen a term;
- before a forced start gives up the end of a log, in case that start never finishes.

**Tests.** The two `..._do_not_pass_for_sound_once_they_have_copied_a_log`, in `crates/cli/tests/recovery/signs.rs`, which also restart the cluster. Both fail on 0.3.0. Both modes of the script exit 0.

**A term hid it too.** The core tester saw by reading that any late message gives an unused disk a term: a paused leader's resignation, or a follower's acknowledgement. So does a vote in a muster that a power cut then ends.
The core now has the disk marked before it takes a term from anything but a first start's candidate, so an interrupted first start still goes on.
`unused_disks_do_not_pass_for_sound_once_a_late_message_has_given_them_a_term`, in the simulation, started without committed entries before.

**Cost.** One small file, at a start that finds an old disk.
