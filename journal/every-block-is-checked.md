# Every block is checked, and all kept state is served

**Problem.** With `audit_share` under 1 a block could be shown unchecked. So there was a second audit, after the pass: a schedule of whole blocks, a saved position, a look back in a halt, and a sweep for each retired program. It still left two wrong answers in the known issues. `history_blocks` freed nothing, and gave that audit and reads a second kind of boundary.

| Option | Verdict |
|---|---|
| Keep the setting for clusters that are made for testing | All of the second audit would stay, for tests alone |
| Delete the setting, and keep the second audit for old blocks | Only blocks from before 0.4.0, or from a lesser share, need it. `replay` checks them far sooner, on every core |
| **Delete both** | Chosen |

With `audit_share = 0`, 0.6.0's median at 40,000 a second was 38 ms, against 54. That is the price of the promise, and is to be won back by quicker checks.

## What stays, and why

| Part | Why |
|---|---|
| Disputes and halts | A forced start can keep a block without its pass. A checker can differ where a second passed |
| A small thread, the objector | It takes such a difference to the dispute. It now also does so in a halt, for an earlier block |
| The check of a block that replaces the root | It has no shares, and only the schedule had looked at it. Each node now objects as the block comes, unless it is accepted |
| The sweep's record in the cluster's state | Old orders must give the same state, and 0.6.0 revives programs only after a sweep. So the leader ends each with one order. If 0.6.0 had begun it, the alarm names the blocks that are left to `replay` |
| `forewarn_audit_checked_block` | Archives and trimming took their limit from the position. It is now the head, or the block before a wrong one |

A 0.6.0 node learns its position from the leader, so under a 0.7.0 leader it neither archives nor trims. The others do, and it catches up under a 0.6.0 leader, though its saved position is old. That was seen with the released 0.6.0 on five nodes that trimmed onto a shared archive: up, back, up and finalized, with 10,268 payments and none failed.

## Old files

| The file has | It |
|---|---|
| `audit_share = 1` | Loads in silence |
| `audit_share = 0.03125` | Loads, and every block is checked. Releases up to 0.3.0 wrote it by default, so a refusal would have stopped their folders from opening. The log and `status` say so |
| Any other share | Is refused, with the step. `restart` finds that in its trial, so the node runs on |
| Any share, in a backup's settings | Is ignored. A backup must always be restorable |
| `history_blocks` | Is ignored, and the log and `status` say so. It was never unsafe |

`data/checked` is left alone, since 0.6.0 reads it after going back.

Tests of halts now plant `pass-unchecked` or `no-checks`, which do what a tiny share and a share of 0 did. [The replaced tests](replaced-tests-of-0.7.0/options.md) are listed apart.
