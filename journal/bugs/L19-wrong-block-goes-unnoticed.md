# L19: a wrong block is receipted, and mostly never noticed

Status: partly fixed

**Found** in the project's own documents, which admitted it. The script `full_audit_falls_behind` showed that even `audit_share = 1` audited only
58-80% of blocks. L1, L2 and L16 each made a wrong block that no node noticed.

## Causes, and what was done

| Cause | Fix |
|---|---|
| Old values were compared only in the audited blocks | Every follower compares every block's old values with its cache, before it applies the block. A difference goes to a second follower, as any other |
| A turn was dropped if its follower's queue was full, if a read failed, or if it was down or catching up. Nodes that disagreed about the leader could all pass a block by. Only the first two were counted | The nodes share a record of which turns are left, and take those late. [Why it has this form](../audit-coverage.md) |
| Nothing said how far the audit was | `forewarn_audit_checked_block`, and an alarm once a turn has been left for a minute |
| One thread waited for each cold key in turn | Four share the turns |
| The share was 1/32 | It is 1/8 |

## Tests

In `crates/audit/tests/rotation.rs`, each seen to fail before the fix:

- `an_old_value_that_a_followers_memory_contradicts_halts_every_node_in_a_block_that_is_not_drawn`
- `the_turn_of_a_follower_that_is_down_is_taken_late_by_another`
- `turns_that_every_follower_missed_are_taken_after_a_restart`

The alarm's timing and the merging of records have unit tests in `rota.rs` and `coverage.rs`. `the_leader_reports_blocks_as_checked_although_a_follower_is_down`
runs real nodes. The test of the sweep after a retirement needed a wrong block that the audit misses, and got one from a follower that was down.
That block is now made before the audit begins, and the assertions are the same.

`full_audit_falls_behind` gave 80% on 0.3.0, and gives 101% now: a few blocks from just before its window are audited within it.

Two trials on five real nodes, which are not in the tests:

- At 4,000 `checkout` a second, a follower was killed, and later the leader. 24 and 29 blocks were audited late, and each time the audit had caught up within 15 s.
  A late block of about 18 payments took a thread over a second, so a larger debt will raise the alarm.
- With every follower's share set to 0, the leader showed the alarm in `forewarn status` after a minute, and passed `/health`. `restart` worked
  under the alarm, and with the share put back the audit caught up and the alarm ended.

## The share

These are single runs of `checkout` on four nodes, so three followers, in a test build on a 32-core machine whose load average was 50-140. They bound
what a follower can carry, and are no measure of speed.

| Share | Payments a second | Blocks audited in that time | Audit's CPU, µs for each payment of the chain |
|---|---|---|---|
| 1 (the script) | 3,600 | All | |
| 1 | 7,500 | 25% | 126 |
| 1/2 | 6,800 | 22% | 139 |
| 1/4 | 3,900 | All | 129 |
| 1/8 | 6,200 | All | 68 |
| 1/32 | 4,400 | All | 26 |

So a follower audited 1,200 payments a second at best, and 500-600 when starved of CPU, at about 0.5 ms each. With eight followers, 1/8 asks each for
310 a second at 20,000, and 940 in a burst of 60,000. 1/4 would fall behind in every burst. A release build on idle machines may carry more; that was not measured.

## Cost

- On a payment's path: a follower's applier names each written key twice, and looks it up in the cache once more. With the larger share, that is about 5% of a follower's CPU, [timed with the other fixes](../cost-of-0.4.0.md).
- Four times the audit's CPU and background reads on followers, at low priority. Three more threads.
- A message of up to 0.4 KB to each peer each second, and `data/audited`, written every 10 s. A folder without it opens as before.
- A late turn may open the genesis state, which stays open. Until now only a dispute or a halt did.
- A node's `forewarn.toml` names its share, so an upgraded cluster stays at 1/32 until that line is changed.

## What the fix broke

The costs tester widened `history_blocks` and restarted. Three of four healthy followers then held themselves damaged, and the cluster stopped.

A late turn looks up the write before each old value. That search began at the oldest indexed block, and read that bound again when it ended. If history had meanwhile been indexed
back to block 1, a search that had found nothing was taken for one of the whole chain, and answered with the genesis value. The race was old, but only disputes, sweeps and reads after a halt had reached it.

The higher of the two bounds now counts, at no cost. `the_genesis_is_not_taken_for_the_last_write_while_history_is_restored` in `crates/ledger/tests/ledger.rs` failed before that. The tester's script and its control exit 0.

## Still open

- **A wrong block is still receipted before anyone checks it.** To prevent that, followers would have to execute every block before they acknowledge it.
- A wrong result from true old values, or from a stale value that the block only read, is found in one block of eight.
  `a_wrong_result_in_a_block_that_is_not_drawn_halts_the_cluster` is expected to fail.
- A retirement covers one selector although the bug may be shared, and a wrong old value retires no program. No fix was tried, and both are expected to fail:
  `a_wrong_result_has_the_same_contracts_other_functions_checked_too` and `a_wrong_old_value_of_a_slot_retires_the_program_that_read_it`.
  A block does not say what ran, so a fix for the second would also retire sound programs, for good, whenever a leader's store is at fault.
