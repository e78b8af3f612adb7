# Replicas' reads without the leader

**Problem.** Thirty replicas may cost the leader 3%. Idle they did, but [reads at `latest` nearly doubled its CPU](replicas.md#measurements).
A follower already shared one question among its replicas. But each question cost the leader two packets, and on a quiet log sixteen more for its read index.

## Options

Three per cent of that leader is about 800 packets a second. Only the last option was built.

| Option | Verdict |
|---|---|
| Call on only four followers | Ten packets a question, and the slowest of the four sets the wait |
| Pace the questions and the read index | A round for eight followers is 32 packets, so 25 rounds a second. A read would wait up to 40 ms |
| Wait for the next commit | Up to a block interval, or a heartbeat on an idle chain. The questions alone are still 3,000 packets |
| A lease | It trusts clocks |
| Take the source's head as it is | Stale: another node may have given a later receipt |
| **The source asks a majority of followers where their logs end, and waits to commit that far** | The leader hears nothing |

## Why no read is staler

An entry that was committed before the question is in the log of one of any trusted majority. The source answers only once its applier has had that entry.

| Case | Rule | Planted bug that the simulation catches |
|---|---|---|
| A minority is cut off | It takes a majority | `PollOfMinority` |
| An old or empty disk | A recovering node keeps quiet | `RecoveringNodeAnswersPoll` |
| A late answer | It must name this run and this call | `PollTakesOldAnswers` |
| The source has missed changes of members | The old majority shows the first change, and the source then asks again | `PollOfOldMembers` |

Random storms caught the first and third, at seeds 27 and 19. They had not caught the other two after five minutes, so those have stories of their own.
With no planted bug, 3,000 seeds confirmed no old head. They had 280,000 faults, 33,000 old or empty disks, 4,900 changes of members, withdrawn blocks and forced starts.
Seed 168 tripped the story's own bookkeeping, which looked a lost node's store up in its damaged log. It now reads the store.

The leader is never polled, so with four of nine down no poll ends. After 100 ms the source asks the leader as before, and goes on doing so until a poll is prompt.
So one round of reads waits that long, once. Sites whose round trip and commit exceed it get the old path, and its cost.

Members' own reads still ask the leader. Under a high rate of payments, commits confirm those for two packets, where a poll costs the followers 28.

## Measured

Nine members with two workers each and 30 replicas with one, on a 32-core machine with a load of 130 to 460 from other work. `pay`, 2,000 a second, `min_block_interval = "20ms"`.
Each replica got 50 batches a second of 100 `eth_getBalance`, open loop. Windows of 5 s took turns on one cluster for each build, and the replicas were killed at the end.

| | Leader's cores | Its TCP packets with data, a second | A follower's cores | A batch's p50; p99, ms |
|---|---|---|---|---|
| Before: no replicas | 0.63, 0.61 | 4,745; 4,765 | 0.25, 0.24 | |
| Idle replicas | 0.69, 0.65, 0.64 | 4,780; 4,821; 4,876 | 0.30, 0.29, 0.29 | |
| 150,000 reads at `latest` | 1.17, 1.14, 1.06 | 21,041; 19,446; 20,017 | 0.39, 0.40, 0.36 | 12-14; 37-100 |
| Polls: no replicas | 0.67, 0.64 | 4,580; 4,604 | 0.25, 0.23 | |
| Idle replicas | 0.70, 0.68, 0.60 | 4,686; 4,682; 4,725 | 0.30, 0.28, 0.25 | |
| 150,000 reads at `latest` | 0.60, 0.60, 0.62 | 4,871; 4,857; 4,748 | 0.51, 0.51, 0.50 | 4-6; 16-25 |
| As many offered at block 0, which need no head | 0.59, 0.55, 0.56 | 4,885; 4,953; 4,954 | 0.27, 0.24, 0.25 | |

The CPU's spread is wider than 3%, so the count says more: **polls answered 36,821 questions, and none went to the leader.** Its 5% more packets come with reads that ask nothing too.
The machine was busier for the old build, so the latencies show only that polls are not slower.

**The price** is about 0.12 of a core more on each follower, so the cluster as a whole uses 0.4 cores more than before. Asking four followers and not seven would save much of that, but a read would wait for the slowest of them.
Not run: a high rate of payments, or separate machines.
