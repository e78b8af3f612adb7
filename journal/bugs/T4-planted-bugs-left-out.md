# T4: the planted stale fill and the planted uncommitted refusal were not run

Status: fixed

**Found** when the project's history was read for weakened tests. Both were ignored, since even eight seeds could miss them.

**Why a run missed them.**

- *The stale fill* needs a commit to overtake a node's read of the same key, and a client to read that key there before it is written
  again. Reads were delayed by at most 20 ms, which is about as long as the leader waits for a hint. So a payment seldom overtook its own
  hint's read, and only a rival could. The lockers are shared, so the next sweep then mended the value.
- *The refusal* needs a leader that is cut off to refuse one of two rivals. But the clients abandoned whatever was refused, and the old
  leader's gateway sent the winner on to the new one. That made the refusal true after all.

**Fix.** `forewarn bench --faults` has `--aim`, with which the paying clients do one thing (`crates/bench/src/faults/clients/aimed.rs`).
For `fills`, each pays its own poor wallet through a node whose reads take up to 500 ms, and later reads both wallets there. For
`refusals`, each sends two rivals to one node, and the loser at once to another, so that the new leader applies what the old one refused.
The judge is unchanged.

**Tests.** `planted::no_lease_check` and `planted::a_refusal_on_uncommitted_state` in `crates/cli/tests/faults.rs` run in `scripts/test`.
Each has one run, on one seed, and must break the one promise that the manual names, where it had eight runs and a choice of two.
`clients_that_aim_at_*_break_no_promise` run the same flags with no bug, so a catch is the bug's and not the workload's.

| Wrong answers in one run | Before, at worst | 32 busy cores | Two busy cores, twice |
|---|---|---|---|
| `no-lease-check` | 0 | 733 | 426, 445 |
| `uncommitted-refusal` | 0 | 62 | 114, 70 |

**Cost.** Four more fault runs in `scripts/test`, of 15 to 50 s each.

**The refusal was missed once more,** on a machine with many times more work than cores. The bug was not dead: the pipeline had changed only
in its witnesses since the last catch, and later builds caught it. A leader stops executing once a block has waited 200 ms to be applied. So
one that is cut off can refuse on lost blocks for 200 ms at most, and where commits take that long anyway it is often paused already. Two runs
of one build, side by side at a load average of 250 to 460 on 32 cores:

| Run | Median time to a receipt | Wrong answers |
|---|---|---|
| Normal priority | 137 ms | 34 |
| `nice -n 6` | 346 ms | 2 |

Load costs catches in two more ways. About half of the losers' second sends were shed with "txpool is full", and at 5 or 6 of the 12 faults
most payers were still waiting on an earlier call. The three causes were not measured apart.

The test runner now gives this test the machine, which adds about 50 s to the suite. Its flags, seed, clients and judge are unchanged, and its
twin with no bug still runs beside other tests. Load from outside the suite can still make it miss. Clients that repeat a second send that was shed
should catch more, but that changes the workload, and was not tried.
