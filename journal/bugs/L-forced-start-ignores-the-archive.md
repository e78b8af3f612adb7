# A forced start gave up blocks that an archive held

## The problem

Once nodes trim, a block may be only in the archives. A forced start weighed only the members' logs. Three tests on five real nodes with two archives showed it:

| Left after the others had trimmed | What happened |
|---|---|
| Two members that had long been away, and an emptied one | It kept 868 blocks, where the archives had over 1,251, and said nothing |
| The same, with one archive's volume not mounted | The command succeeded |
| Two such members, and a current log with no store | It never ended |

## Decisions

The rejected options were weighed on paper.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What stops a short log from leading? | The order names the archives' last entry, and consensus heeds it only on a log that covers that | Each node judging by its own archives: the best log may be on a node that has none set, and an order could slip through between a start's end and its core's beginning |
| Who reads the archives? | Every running node, when the command asks | The command: the operator's machine may have neither the keys nor the mount |
| How do the blocks come back? | An archive is a donor with an id of its own, so the machine's rules for a checkpoint, a base and a dead end apply unchanged | Refusing, and advising `restore`: that loses a survivor's later log, and changes every key |
| An archive that is away | The command fails until it is named, like a lost member | Going on after a wait: that is the fork |
| A place with no head | It counts as away | As empty: a bare mount point looks the same, and a node that starts there even writes a new id into it |
| A node's own volume | The same, since it outlives an emptied `data/`. It may be empty: the node knows whether it is mounted | Shared archives only, as first built. The first test then failed with own volumes |
| A node whose store is already open | It notes the entry in a file, and restarts | Looking at the archives in every cold start: an archive must never delay a start |
| May an archive make a log longer with no order? | No. It gives only a checkpoint that the log has passed | Yes: after every node has gone back to a snapshot, it ends in a history that was given up |
| Which of two heads? | The later, if a forced start lies between their terms. Otherwise the operator's | The longest: terms and indexes repeat after a rollback |

The cluster's state goes back to the checkpoint's, which knows fewer periods than the archive has. So the new log begins no later than the last period that this state has recorded, and the nodes store the rest again, with the same bytes.
The first plan was to let a running node copy history from an archive, which was one more mechanism.

"Covers" is not "is at least as good". A log can end in a later term than a committed entry and still lack it, as in figure 8 of the Raft paper.

## What went wrong

The machine stayed in its phase for choosing an archive while it copied. 138 seeds and all three process tests stopped at that assertion.

With own volumes, only one node's archive has the order's entry. The others waited for theirs to have it, so the leader had no majority. A node whose archives all answer without it now starts as usual.

The order has a node restart. If that node had been named as lost, the command then found it silent, failed, and advised powering it off: in 7 of 12 forced starts by another tester.
A node that has answered is now waited for until the command ends.

The simulation had excused this loss: its forced start lowered the archive's end to what the members held. It now requires the archive's entries too.

## What is left

- Only what a head names is kept. A period that was recorded in the moment before the leader was lost may have none.

Three more gaps were closed later: [former volumes](L-forced-start-ignores-a-former-volume.md), [lost members' volumes](L-forced-start-ignores-a-lost-members-volume.md), and [orders after the last entry](L-forced-start-gives-up-orders.md).
