# A storm of cheap reads

**Problem.** Pools and memory were shared fairly, but the threads that read requests were not. With no quota set, one client's storm of `forewarn_status` put 13-21 ms on each of another's calls.

Only the last option was built.

| Option | Why not |
|---|---|
| A default quota | No figure suits every machine, and it refuses on an idle node |
| Move a busy reader's connections to the low-priority threads | A balancer's connection carries many clients' requests, and the move costs more than a cheap call |
| A fair queue in front of the calls | The queue that matters is the runtime's, before a request has been read and its client is known |
| **When the threads are busy, hold each client to one level of reads** | |

A read that waits keeps its connection from sending the next, so it slows the parsing too. Refusing reads that would wait long was dropped: a refused storm asks again at once, and viem signs equal bytes by itself after such a refusal of a fill.

64 connections with 50 pipelined calls each, beside another client's `eth_chainId`. Two alternate runs, on a machine three to five times oversubscribed:

| | The storm, a second | The other's p50, ms | Its p99 |
|---|---|---|---|
| No storm | | 0.5-0.6 | 2.9-4.6 |
| Before | 179,000, 130,000 | 13.1, 20.7 | 39, 50 |
| A level, with a burst of 20 ms | 63,000, 55,000 | 1.6, 1.5 | 16, 13 |

We blamed the rest on the burst. But in two more pairs of runs, at seven times oversubscribed, 2 ms gave a p50 of 2.0 and 2.2, and 20 ms gave 1.9 and 1.7. So it stays at 20, which spares a small client's batches.
A thread that is 70% busy still has a queue, and on that machine also waits for a core. So a storm still costs others about a millisecond. It has not been timed on a quiet machine.
