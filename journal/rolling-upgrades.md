# Rolling upgrades

**Problem.** The cluster had a version, but the two test programs differed only in its number. Nothing showed that a real change could be held back, and a restart made its node's clients wait.

## How to get two versions for tests

| Option | Against |
|---|---|
| One program, with its newest version as a switch | The "old" program could read everything, so a form that was sent too soon would pass unseen. Test formats would ship |
| **A cargo feature** | The workspace is built again, and the simulation cannot hold both |

So tests of real processes cover formats, with the release build as the old program. The simulation covers only order: who announces, restarts and finalizes when.

## Archives

The plain rule, "write what the cluster's version has", is wrong for a period. A node mends a lost object by making it again, perhaps years later, and the log has its digest.
So the state keeps the first block of each version, and a period has the form of its last block's version.

## Settings

| Option | Against |
|---|---|
| Ignore every unknown name | A typo passes for a default |
| Refuse a new setting until the upgrade is finalized | A node with an empty disk does not know the version, so it would refuse a right file. And the new program may need the setting at once |
| New settings go in a table named for their version | Each moves later, and then has two names |
| Leave it to the trial in `restart` | It refuses just when the operator is in a hurry, and a plain start fails |
| **The new program lists its new names in the node's folder, and the old one ignores those** | One more small file. If it is lost, the old program refuses the line, as before |

`restart` and `status` name each ignored setting. A backup's settings were written by a program, so there any unknown name is ignored.

## Leaves

A leave keeps two commands from each taking a node that the other counts on. It was in the leader's memory for 30 s, so a new leader knew of none.

| Option | Against |
|---|---|
| The operator's command takes it, through the log | An interrupted command needs a time limit, and one that is held up for longer overlaps again |
| Rely on each node's word that it is leaving | That is gossip, with a delay of 600 ms taken on trust |
| **The node takes it through the log just before it stops, and its next run ends it** | Two entries a restart |

The rule is in the state machine, and has no clock. It also closes a race in finalizing: a node that was going back could be stranded by a raise that had passed its check a moment before.
A raise is now refused while any node has leave, and a node announces its versions before it ends its leave. The simulation strands a node when leaves are left out.
A node that is given the old program by hand at that moment can still be stranded. It stops, and says why.

## What could pause a restart

| Cause | Now |
|---|---|
| A balancer's health check waited in the kept socket with the clients, so it never saw "stopping", and went on sending for its three timeouts | The node fails `/health` for 2 s first, and serves meanwhile |
| The next run applies every block since the store's last save | The node saves during those 2 s |
| The leaving node had the roots to check, and all answers waited for a stand-in | A node on leave gets no roots, and none of the leader's own transactions |
| The next node went while the last was still behind | The command waits until it is within 16 blocks |
| The leader goes last, so every successor has just lost its cache. One may also lack its sums | Under load, the command waits until the leader has had an heir for 5 s. An heir has sums if the leader has |

These were found by reading. **Not built:** a second process that takes the public socket during the restart, and relays to a peer. It would spare clients that use no balancer their wait.
But it must carry each client's address and the times of arrival on which repeats are judged, and it would hide resets from the delivery of polls.

## Runs on one machine

Nine nodes went up, back, up and were finalized under `mix`. These were debug builds on a machine with a load average of 100 to 460, so the times bound nothing, and no change was timed by itself.

| Clients | A second | Payments | Refused | Wrong | Longest pause | Slowest payment |
|---|---|---|---|---|---|---|
| Through HAProxy | 1,000 | 170,898 | 1,098 as `txpool is full`, and 15 timed out | 0 | 0.74 s | |
| Through HAProxy | 500 | 95,016 | 0 | 0 | 0.67 s | 1.7 s |
| To every node directly | 500 | 92,920 | 0 | 0 | 1.0 s | 4.7 s |

In the first, the generator itself was up to 0.6 s late, and no refusal came at a change of leader. So starvation is the likely cause, but a node that returns cold and gets its whole share at once has not been ruled out.
HAProxy's `slowstart` would be the first thing to try for that.

## What the tests caught

- The upgrade from 0.4.0, run on real programs, showed that the new `restart` failed on 0.4.0's reply with a JSON error. It now says to stop every node.
- Two mistakes were planted. A message that was sent too soon failed its test. A seal that took the present version **passed**, because the archive's spare copy was written back. The test now removes that too, and fails.
