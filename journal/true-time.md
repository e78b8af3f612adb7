# True time

## The problem

A block took its leader's wall clock, and never went back. With libfaketime, a leader that was a year ahead for one payment left
block time a year ahead for good: a 30-day lock opened. A step back of an hour stopped early nonces from expiring, because the
executor's timers used the same clock.

## Options

Only the last was built. The others fell to the cases beside them.

| Option | Why not |
|---|---|
| Bound a block's step from its parent | It cannot tell an outage from a wrong clock, and a wrong leader still creeps ahead |
| Followers refuse a block whose time is off | A follower that catches up must take old blocks, and a new leader must commit its predecessor's. It also puts a clock into the log's safety |
| Clocks in acknowledgements | A new leader would wait for a round trip, and a follower would never learn that its own clock is wrong |
| Stamp the members' median | Rehearsals and estimates guess the time from their own node's clock, and it would differ from every clock that an operator can see |
| **Each node checks its own clock against a majority, all the time** | Chosen. It costs 64 small messages a second on each of nine nodes, and a failover does not wait |

Answers are tied to `CLOCK_BOOTTIME`, which counts suspension. So a step shows at the next reading, as a change in the difference
between the two clocks, and a pause shows as expired answers. A virtual machine can be frozen with both clocks. Then the others
elect a new leader, and its late blocks never commit.

A wrong clock only *steers* elections. Barring the node outright would stop a cold start, where only the best log may stand.

## Cost

From killing the leader of nine to a receipt, nine times in each of two alternate runs, on one busy host: medians of 110 and 103 ms,
against 101 and 101 ms for 0.1.0. Every run spread over about 83 to 130 ms. An idle block takes 166 bytes of log.

## What we had not expected

- An empty block that carried the lattice already meant a correction of the state root. One idle block in 128 must carry it, or a
  new leader would walk back through the whole idle spell. Idle blocks got a frame version of their own, so old corrections keep
  their meaning and their hashes.
- `clear-halt` needs a head that stands still, so a halted chain makes no idle blocks.
- TLS read the wall clock. A node that booted in 1970 refused every certificate, and a cold start would wait for it.
- An alarm made `/health` fail. With a chain that is ahead, a load balancer would have dropped every node.
