# Sums that grow with no outage

## The problem

Sums have a fixed number of buckets. 0.6.0 kept them until a bucket held 6 KB, by when witnesses were eight times as long as they needed to be, and then [every node dropped them at once](bugs/H33-outgrown-sums-end-every-nodes-witnesses.md).

## Decision

A second set of sums gets every block, while a scan adds the state before it. It takes over between two blocks, and only if the scan matched the state root. Members take turns.

Four nodes and the load on four cores of a busy machine, with `checkout` at 1,500 a second and `io2`. The state has 387 MB, and sums of 2^16 buckets, and the cache has just been raised to 80 MB. One run each, in steps of 5 s, with every result checked:

| | Witnesses a payment, KB | The leader's reads a payment | Nodes without sums |
|---|---|---|---|
| 0.6.0, until the state passes 402 MB | 11-24 | 1.6-5.0 | 0 |
| 0.6.0, from then on | 0 | 8.5, which is all | **4 within 2 s.** The first had them again after 20 s |
| Now, from 7 s after the start, while the followers scan in turn | 0.7-1.0 | 0.7-3.4 | 0 |
| Now, after the last scan, at 50 s | 0.9 | 0.4-0.6 | 0 |
| Now, with one node of 0.6.0 | 0.6-0.9 | 2.1-3.6 | That one, when it crossed 402 MB |

The scans took 4 to 18 s, and never overlapped. The leader's reads are higher while any node scans, since all shared those four cores. All four nodes then went back to 0.6.0, which loaded the finer sums without a scan.

## What was weighed

| Question | Chosen | Rejected |
|---|---|---|
| When | At 512 bytes a bucket, if there is room for more | At 6 KB, as before. "Once buckets could be four times smaller" would never follow a doubled cache |
| Who goes first | The leader. Only its buckets set the witnesses' length, and nine scans take hours at full size | The leader last, to spare it. Its scan already takes only spare cores |
| How turns are agreed | Claims beside the clock's questions, which lapse in 2 s | A lease in the log: it needs a finalized upgrade and a way to end a dead holder's, for something on which no result depends. Slots by the clock: a scan's length varies tenfold with load. No turns: in the size tester's prototype four scans at once had 2.7% of payments refused |
| To whom claims go | Members whose executable has version 7, by their handshake | Waiting for the cluster's version, which would leave an upgrade that is not finalized with no turns |
| A holder that is stuck | Its claim carries its progress. Each member that is ahead gets a minute in which nothing moves | A fixed time for a turn, which no size of state suits. One minute for all would let all that wait begin together |
| A scan that contradicts the root | The old sums stay, since they are the only record that can show the wrong value | Taking the new ones, as 0.6.0 did |
| Prints for the new sums | From the scan's start, in what room is left, and at least half | Making them at the change-over saves memory, but leaves a leader with no horizon until they are filled |

Not built: refining the sums a range at a time under the same secret. The old sums would then check each range, with no lattice, no second hash of each write, and no snapshot that keeps the old files for hours. It needs the applier to know the scan's frontier.
