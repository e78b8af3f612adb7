# What to do when a program is found wrong

## The problem

No wrong result has been found in the real code. With a planted one (a credit of 778 for a payment of 777), 0.2.0's leader noticed
within some hundreds of payments, logged it, and used revm from then on. Up to 1,001 wrong balances stayed, and every node was healthy.
The next leader, or the same one after a restart, learnt the same program again. Only a fault switch could turn programs off. And the
usual advice, to restore a backup from before the block, failed for anyone who updates one backup in place.

## The design

A retirement is a small record that only grows, and that the audit's thread tells to every peer: the programs, the last block that they
may have served, and which blocks revm has checked since. A difference that the check finds goes through the audit's own dispute, so
there is one way to halt. The options below were weighed by argument, and only the chosen ones were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where does a retirement live? | In `data/retired`, merged between peers like a halt | In the log. That orders it against blocks for free, but only a leader can append, and followers find mismatches too. It is also a new kind of entry for every reader of the log |
| What is retired? | One selector, length and code hash | Everything. The bug is in shared code, so that is safer, but one odd contract would then slow every payment for good. The setting leaves that choice to the operator |
| What runs its calls then? | Plain revm | The quick machine, as at first. It shares its arithmetic and batched digests with programs, so [the bug could come straight back](short-cuts-review.md#fixed) |
| Does a mismatch halt? | Only if a committed block is wrong | Always. A mismatch on probation has spoiled nothing, and a client who knew of such a bug could stop the cluster with it |
| Which blocks? | All that the audit has not found sound | Those with a call of that shape, as at first: other calls may share the bug. Or those since this leader learnt the program. Earlier leaders had the same bug, and nothing records what they ran. The test moves leadership between the wrong block and the finding |
| In what order? | Newest first, and on through the halt | Oldest first. That finds the first wrong block first, but on a long chain the cluster would go on for days on wrong balances |
| Who checks? | Followers, on 16 stripes; their own first, then any | Each node everything: no shared progress, but as slow as one thread |

**The last block in doubt** is not the finder's head: a leader may serve more before it hears. So each node raises it as it hears, to the
end of its log and to the last block for which its executor concluded a run. The executor writes that number before it looks at the
library's version, and the retirement reads it after changing the version, so no result falls between.

**The audit does not know which program made a block.** It retires those of the calls that write a wrong key or have a wrong result. A wrong
old value is also what a leader's damaged store gives, and one flipped bit must not cost the main payment its program for good. So nothing
is retired if the leader says that its own state held the wrong value. [Its silence retires them](bugs/L19-wrong-block-goes-unnoticed.md#a-block-that-the-leader-did-not-compare).

**A wrong guess:** the first check only executed the blocks again. History is served from the blocks' own old values, so it agreed with
a block made on a stale value. It now looks up the write before, as a second follower does, and a test has such a block.

## Restoring to a block

A backup already had all that is needed: the genesis, and a log that only grows. `restore --to-block` cuts a copy of the log, and makes
the store again from the write sets. Undoing blocks from the newest state would be quicker for a recent block, but believes their old
values, and cannot take postings out of the index. Keeping earlier checkpoints would cost space, and only reach the blocks at which a
backup happened to run.

0.2.0 refused a backup during a halt, to protect the earlier one. That lost every good block since the last run. Now the halt is written
into the backup before any block is, and `restore` stays below it.

## Measured

Five nodes, the audit off, a build without full optimisation, and a shared machine whose load was 80 on 32 cores. The chain had
67,000 sound payments, and then wrong ones until the leader's sample met one.

| | |
|---|---|
| From the leader's alarm to a halt on all five | 18 ms; 46 ms in another run |
| To check all 68,300 payments, and name the first wrong block | 45 s, with 12 s of CPU on each of four followers |
| `replay` of 50,500 such payments | 0.6 s |
| `restore --to-block` of those, with its check | 1.0 s |

The check is slow: 0.7 ms of CPU a payment. It was not profiled, but in a halt every read searches the index for the write before. It is
quick to find a recent wrong block, and no way to go through a long chain, for which `replay` on a backup is the tool. So it
passes over the blocks that the audit has found sound.

## The generators

The first generator writes each expression afresh. The second (`conformance/src/registers`) keeps values in seven registers, lets
contracts re-enter, hashes long inputs with a slot's word in them, and fills balances to the brim. It also feeds rehearsals, and the
real leader with a tiny cache and late reads. `experiments/programs/plant.py` has these bugs:

| Planted bug | First generator | Registers and rehearsals | The leader |
|---|---|---|---|
| `SIGNEXTEND` skips byte 30 | | Caught | |
| A fee that overflows a balance saturates | | Caught | |
| A hash is reused when its first eight words agree | | Caught | |
| A product is taken to be a bit narrower; recovered signers lose their places | | Caught | |
| A long `SAR` stops short; `v` is read as one byte | Caught | Caught | |
| The precompiles end early; only an address's first entry in an access list counts | Caught | Caught | Caught |
| A rehearsal ignores the time | | Caught | Caught |
| A rehearsal ignores a read of the coinbase | | Caught | |
| The leader believes a pack one block too old; it skips a rehearsal's old reads | | | Caught |
| The leader keeps a read that ended too late | | | Caught |

The last survived at first, and also the pipeline's own tests: one seed in about 2,500 met it. With slower reads, three of 600 do.

On the real code, 6,000 further seeds of each found nothing: 1.2 million results of programs, 203,000 confirmed rehearsals, 2.2 million
transactions through the leader, and 6,000 batches of colliding signatures.
