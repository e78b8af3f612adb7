# Replacing every node under load

**Problem.** On nine machines at 20,000 payments a second, replacing the nodes in turn gave p99 99-134 ms, where a calm cluster had 50. The must is 100. Those runs did not show which seconds were slow.
`scripts/replace-all` marks each second with what happened in it.

## The slow moment was the leader's move

We suspected the donor's checkpoint, a cold node's first checks and clients, and the drain. On one machine, with ten nodes on three cores each and their data in memory, none of those stood out: such seconds had p99 25-46 ms, but for a few of about 60 in one run, and calm ones 23-42.
The second of a leader's move had 62-194. **And the lead moved in every replacement**, since the heir was the next by id, which is the next to be replaced.

| Option | Verdict |
|---|---|
| Tell operators to replace the leader last | A script that counts up is the natural one |
| Always make the newest member the heir | Any `add-node` would exchange a warm heir for a cold one. Reasoned |
| Wait until the leader's own replacement can lead | That takes its witness sums: hours for a large state. Reasoned |
| **A leader that is being removed names the newest fit member, and hands over once that is warm** | Two moves for nine nodes if the leader goes first, and else one |

Four replacements began in 60 s at 10,000 a second, on 400 MB with no archive. The builds ran alternately on a quiet 32-vCPU machine. The second also has the wait for the index, below.

| ms | Before | After |
|---|---|---|
| Moves of the lead | 4, 4, 4 | 1, 1, 1 |
| p99 | 52.5, 34.3, 35.4 | 33.8, 34.6, 33.4 |
| p99.9 | 153, 74, 69 | 47, 45, 48 |
| The slowest | 215, 130, 110 | 77, 76, 90 |

After the change only three of the four ended under the load. This machine has no network and no real disk, so it cannot show what a copy does to those.

## A new node took clients before it had its index

It passed `/health` once it had the blocks, and then gave errors for old hashes, and for every poll of a pending receipt. With 30 days of hashes that would last hours. `replace-node` meanwhile removed the old node, so that in the end no node could answer.
Now both wait. A node stays in service if no majority has an index, as after a restore, or if the work fails, as while its archive is away.

The wait showed that a 50 MB cache made the index in runs of 1.2 MB of log. Runs now have a million postings whatever the cache: 69 MB of log took 1,186 disk operations in place of 2,685, and on a busy machine 2.2 s in place of 3.3.

## The copy stood still between parts

A store's parts have 6 to 64 MB. After each, the receiver waited for its last writes and its sync before it asked for the next. And a donor of history was two replies ahead, while each read of its log makes four.
Now three parts are under way for each donor, and the donor is a whole read ahead.

In a test build on a busy machine, three copies of state gave 209-355 MB/s before, and 547-634 after. History gave 277-490, and 602-661. The two builds ran once each, and other work may account for much of that.

Optimised builds then ran alternately on a quiet machine, nine copies each:

| MB/s: the median, and the range | Before | After |
|---|---|---|
| State | 554 (531-640) | 559 (531-666) |
| History | **439** (393-480) | 559 (524-631) |

So history had missed 500 on a quiet machine, and the donor's reading ahead gained 27%. **Overlapping the parts gained nothing there**: the guess that their ends were the limit was wrong, and the limit was not found.
That change stays for the busy machine's sake, where it is not proven either.
