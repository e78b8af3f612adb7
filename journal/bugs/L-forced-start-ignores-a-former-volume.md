# A forced start gave up blocks that only a former volume held
Status: fixed, before any release

**Found by** reasoning, when [forced starts learnt to read archives](L-forced-start-ignores-the-archive.md).

**Cause.** A node read only what `upkeep.archive` names now. Just after a move that is empty, and the history is in the folder that it used to name.

**Fix.** Each folder in `archive-folders` is read too, and is a donor. One that is away stops the command. They are numbered from 5, after all that a setting may list, so giving one up never gives up another node's present archive.

**Later,** [a lost member's volume](L-forced-start-ignores-a-lost-members-volume.md) came to be read too.

**Test.** `a_forced_start_keeps_what_a_former_volume_holds_and_waits_while_that_is_away`.
