# A forced start gave up blocks that a lost member's volume held
Status: fixed, before any release

**Found by** reasoning, when [forced starts learnt to read archives](L-forced-start-ignores-the-archive.md).

**Cause.** Only running nodes read archives, and each read only its own folder, even where a lost member's lay beside it on a shared volume.

**Fix.** Each node also reads `node-ID` beside its own, for every member that is left out. If only that has the order's entry, the node notes it in `archive-folders`.
From then on it is [a former volume](L-forced-start-ignores-a-former-volume.md): a donor for the start, a source of old history, and an alarm until that is copied. One that cannot be read stops the command.

| Rejected, on paper | Why |
|---|---|
| A donor for the start alone | The log begins anew near a checkpoint, so the blocks before that would be in no place that a node reads |
| A flag with the volume's path | A shared volume would need it too, so the default would lose blocks |

**What went wrong.** At first a node noted it when it was asked, before any order. A command that another node then refused left it waiting for that volume in the next run.

**Left.** No node can tell a volume that is mounted on no running member from one that is destroyed. Naming the member is the operator's word for that:
"A forced start names the lost members, and gives up only what no other member holds on a sound disk."

**Test.** `a_forced_start_keeps_what_the_volume_of_a_lost_member_holds`. Three older tests now hide the lost members' volumes during the command, or those would have passed them.
