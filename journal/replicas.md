# Replicas

**Problem.** Every node voted, and cost each other node 12 threads, so reads could not grow. A forced start without a majority needed a lost node's keys, which no backup holds.
The goal: 30 replicas cost the leader under 3% more CPU and no threads, and no message of a replica can halt, slow or dismiss the members.

## Whom a replica follows

| Option | Verdict |
|---|---|
| A learner that the leader feeds, as in etcd | Reasoned. The leader sends each a copy of every block, and keeps links with each |
| Polling a member's JSON-RPC | Reasoned. It has blocks, but not the log's other entries, so it could never be promoted without a new copy |
| **A tree: followers feed four each, and replicas eight** | Chosen. A source must have a lower id, so there is no cycle. 100 replicas made two levels: 32 and 68 |

- The list of replicas is in the cluster's state, not in consensus. No majority counts them, and the log's shape would keep every list for ever.
- The role is in the certificate, which opens no link. So nothing in consensus or the audit has to filter a replica's messages, except the one inquiry that a source passes on.
  With that filter removed, the test's mock replica halted the cluster.
- A payment goes up the tree, and a follower sends it as its own. So it keeps its hint and its checker.

## A forced start from replicas

| Option | Verdict |
|---|---|
| Back a replica up, and restore | Worked already, but copies the whole chain to every node while the cluster is down |
| Issue the lost ids' keys again, for the replicas | Reasoned. One id would name two machines |
| The command writes a new founding into one log | Reasoned. It would choose the best log outside consensus, and a founding forgets who was removed, so a lost member that returned would not be dismissed |
| **The order names the promoted nodes. They are weighed and may stand, and the winner changes the members in one entry** | Chosen. Every check of a forced start applies as it is, and the usual repeat of a removal dismisses the lost |

Without `--promote`, a forced start had given up 63 receipted blocks that a running replica held, and said nothing. Now each replica must answer or be named, and one that is ahead stops the command.

What went wrong on the way:

- A replica tried only replicas with lower ids. After a disaster those with higher ids may be the only members, so it now tries them last.
- An empty newcomer has the alarm that no peer answers, for which a promotion refused it. The first test had won that race. Only `promote-node` looks at alarms now.

The simulation runs it on 100 seeds, with one to five of five members lost and a crash just after the election. On real processes under load, with three of five destroyed and the command killed twice,
payments paused for 14 s in each of two runs, and no receipt was lost. In one, the judge flagged a single `undated` answer. It came from a promoted replica just after its restart, which is allowed, but with `--endpoints` the judge knew of no restarts. The recorder now reads each node's uptime.

## Faults that tests found

| Fault | Fix | Effect |
|---|---|---|
| A source's new key ended its sessions | [Dial the replica to vouch](bugs/renewal-ends-a-replicas-session.md) | 3 lost successes in a fault run, then none |
| A payment that was sent once was called a duplicate, if its replica was cut off just after passing it on | The old source remembers which calls it chose, and the replica asks it by mail | With the next row: 45 such calls, then 2, in 90 s with 43 and 44 cuts of replicas and about 75,000 successes. The two changes were not measured apart. The last 2 were not traced |
| A cut-off replica gave calls to its silent source for 2 s, and then could not turn them away | It gives none after 0.6 s | In the same runs, 43 calls that were not turned away, then 4, of which the three that were looked at came as the run ended |
| A replica that was over 4 s behind passed `/health` | It must have a block that its source had under 2 s ago | Judging only the heartbeat's age was not enough: one that had just found a source again still passed |
| `forewarn_getBlockByTime` said that no block was past a time, on a node that had just caught up past it | It looks again | Members had this too |

Naming the replica's call in the block would also cover a source that dies. It was not built: it changes the gateway's protocol for every payment, and a member's own clients lose their calls then too.

## Measurements

Nine members with two workers each, and replicas with one, on a 32-core machine with a load of 200 to 600 from other work. Folders were in memory. `pay`, 20,000 wallets, 2,000 a second, `min_block_interval = "20ms"`.
One cluster had its replicas killed and started by turns. Each figure is the process's CPU time over 15 s.

| Leader's µs a payment | Runs | Mean |
|---|---|---|
| No replicas | 252, 268, 278, 267 | 266 |
| 30 | 271, 269, 274, 266 | 270, +1.6% |
| 30, which take all the payments | 261, 272, 277, 270 | 270, +1.5% |
| None, in a second series | 248 (253, 254) | |
| 100 | 249 (240, 247) | |

Runs in brackets had a window that outlasted the load. The spread is wider than 3%, so the counts say more: the leader had 206 threads and 96 connections in every run, and in the first series moved 3,160 to 3,470 bytes for each payment with none, and 3,250 to 3,400 with 30.
A follower went from 104 to 117 µs. Payments' p99 was 31 ms with none, 31-33 ms with 30, and 34 ms through them.

**Two series were useless.** With no least interval, the leader's cost followed the number of blocks, and that followed the machine's load: 166 to 305 µs. And with all 39 processes in one scheduling group,
the replicas took time from the members, so that batches grew and the leader seemed 20% *cheaper*, at a p99 of up to 1 s. Each node then got a session of its own.

**Reads grew in step on the replicas, but at first missed the 3%.** A read took a replica 16 to 20 µs, whether one or 30 were read.
But 125,000 reads a second at `latest` took the leader from 0.47 to 0.89 cores, and its packets from 2.3 to 13-16 for each payment. By reasoning, those are the followers' questions about the head, one at a time from each, and the leader's proofs that it leads.
Their number is bounded by the members, not the replicas, and the same reads on the followers should cost the same. That control was not run, nor was a high rate of payments, where commits give the proof.
[Polls among the followers](polled-reads.md) have since taken those reads off the leader.

**Ids.** 300 runs of `replace-node` in a row on five members took about 3 s each, from first to last. Nodes 300 to 304 then came back from a kill of all five, with the same number of threads.
Members still cost each other 12 threads, which 32 members bound.
