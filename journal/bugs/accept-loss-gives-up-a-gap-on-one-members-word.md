# `accept-loss` gave up a gap on one member's word

Status: fixed, and never released

**Found by** the tester of upgrades and archives, in the fix for [H26](H26-archive-from-a-snapshot.md). One member came back with a snapshot mounted at the shared archive's path, and the command that its alarm named gave up periods which the others had in the true archive. In a second case it gave up periods that some members' logs still had, while the rest were copying them.

**Cause.** The command took the gap from the members that reported one. A member that had the whole archive, or all history in its log, reported none and was ignored, as was one that gave an error. The gap also ended at the second oldest log, so what only the oldest had was given up.

**Fix.** `operate/gap.rs` decides, without I/O. Every member that is not named in `--lost` must report the gap. It ends at the oldest log, and the command is refused if only one member has that period, since an archive needs two to make it. Naming that member gives it up.

**A wrong guess.** The refusal first said to wait until another member had copied the period. They do copy the log, but make its index again only if the log begins at block 1. So that wait never ended, and such a period still cannot be saved.

By reading, there was a third way: a member that found a seal past the gap's end was ignored, though its archive might have the whole gap. So the members are asked again, for their last seal before the oldest log.

**Tests.** Four in `operate/gap.rs`. Each failed with the old rule.

**Cost.** A member that cannot tell the archive's last seal for its own chain's, as when its index begins later, also reports no gap, and must be named in `--lost`. One member's error now holds up either form of the command. The part of a period with which the oldest log begins still counts as lost.
