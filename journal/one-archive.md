# One kind of archive

## The problem

A lone folder in `upkeep.archive` was still 0.4.0's mechanism: segments moved there and left links. It had its own moving, mending, stand-ins, held copies and patrol, and a dozen entries in [bugs](bugs).
Its users got nothing of [the log's base](log-base.md): their index and their count of files grew for ever, and a new node copied and indexed all history.

## Decisions

Rejected options were weighed on paper.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who works on a node's volume? | Its owner alone, who makes each thing twice and reads it back | Every node, through the owner, by the rule of two. Each node would have nine places of seven threads, all bytes would cross the network, and a node could not trim while its peers were busy |
| What may a node drop? | What its own volume holds, so there are as many copies as before | What any two volumes hold: two lost disks would lose history |
| What if a node's seal differs from its peers'? | It keeps its own, reads that first, and is outvoted in an alarm | Taking the first one's: one wrong node would make all wrong |
| How does a new volume fill? | From peers' volumes, by the code that fills one shared archive from another. The one new call is a ranged `get` | Copying the log: it goes newest first, and seals oldest first |
| A node with no volume? | Each period of a peer's volume becomes a segment before its base | Reading through peers for ever: replacing every node would lose history. This way, unsetting the archive also brings history back |
| Must a volume have a checkpoint before its node trims? | No. The node's store, log and periods are contiguous. [That was wrong](bugs/L34-volumes-trim-with-no-checkpoint.md) | Yes, as for a shared one. A checkpoint counts only once the periods reach it, so a conversion would need the volume's room twice |
| How does a volume move? | The node notes its folders, and reads former ones like a peer's | Peers alone: all nodes change the setting within minutes, and filling takes days |
| What is the migration? | None of its own. The log reads through links, the ordinary jobs store periods, and trimming removes links. Then tagged files before the base are deleted | Converting in place, with states of its own for a power cut to find |

A copy made by hand has the old volume's id, and perhaps half its objects. So a former folder is let go only after the present one has been read through.

Three things that links could do were missing from archives of objects. Shared ones now have them too: a read that meets damage gets it mended, a bad sector counts as damage, and copies that are each damaged mend each other entry by entry.
A node looks at the period before it tells the log, since a read may miss an object that was only thinned.

## What went wrong

- **A read before the base ended the node**, if the first segment was a link with a held copy. The fallback took the base's segment for the one that had failed. The test that kills nodes during a conversion found it.
- **After a restart, the audit stood at block 0 for ever.** Every node had trimmed past the block that its `checked` file named, and so could not confirm it. Nothing more would have been archived.
  It takes a window shorter than the interval of that file's saves. The audit now goes on from the archives' last block, which was checked before it was stored.
- A start that needed a lost link waited for its folder, which only the running node made.

## What it costs

- Each node merges its own summaries, about 10 µs a payment on paper, and scans its state daily. So does the leader.
- During a conversion the node's own disk grows, since trimming goes oldest first.
- A lost object that nothing reads is found by the scrub. The links' patrol found a missing file within hours.
- A new volume in a cluster where no other node has one is filled by way of the node's own disk.

**The packing stays.** It is how `init` and `restore` hand over a folder so that copying it a second time cannot overwrite a running node's log. That has nothing to do with history, and deleting it would bring a loss of data back.
A folder that 0.4.0 packed must open too, so the unpacking could not go in any case.

**`init`, `restore` and a rejoin** were later brought closer. The first two make one node's data, and share it by one function. A restore and a rejoin from an archive import a checkpoint, and choose the base, by the same code.
They stay apart in who copies the log: a rejoin's machine asks a donor, while a restore must stop at a block, read earlier releases' backups, and add a founding entry.
That change broke `restore` from a node's own volume, which wrote a note into folders that did not exist yet. The whole suite found it.
