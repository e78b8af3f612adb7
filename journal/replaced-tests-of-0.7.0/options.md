# Tests that were replaced when the unsafe options went

A model that did not write them checked each group before it landed.

## Version 5

| Test | Now |
|---|---|
| Seven in `crates/rpc/tests/api` that scripted no version, and so met unshared filters | They make their filter on a replica, where it is still alone, with the same cuts and assertions. `each_change_is_delivered_once_whichever_node_is_polled` keeps shared ones, and so expects "poll again" in a partition |
| `a_fill_needs_no_answer_from_a_minority_and_an_ordinary_one_asks_nobody` | Counts messages from when the nodes are healthy |
| Two expected failures, of a forced term and of thinning at version 5 | Gone with that mode. Their twins at version 6 stay |
| `later_rules_of_another_history_hold_before_the_upgrade_too`, an expected failure | Passes |
| Tests of unvouched summaries, of unshared filters on members, and of an annex that waits | Gone: no node serves at version 5 |

## `audit_share`: reproductions that are kept outside the project

A build for release can no longer show a wrong block, so these cannot run on one.

| Script | It set | Its replacement |
|---|---|---|
| `five-damaged-alarm-files` | 1e-12 on the leader | `stores_that_a_wrong_root_discredits_are_kept_when_records_of_the_halt_are_lost`. It damages all five files after each node's backup, offers every node a payment, clears the halt, and looks up the receipt |
| `halted-node-serves-a-wrong-balance halt` | The same | `no_node_serves_the_wrong_block_or_a_later_one_until_the_halt_is_cleared`. It takes only the halt's error, where the script also took 0 or 1. The script's other modes run as they are |
| `halt-during-backup-is-restored-as-sound` | The same | `a_halt_during_the_copy_is_noted`. It stops the copy until the halt, where the script raced it |
| `clear-halt-ignores-node-at-another-block` | The same | `a_halt_is_not_cleared_past_a_member_that_is_behind_or_down`. It demands the refusal, which was one of the script's two ways to pass |
| `new-precompile-makes-a-wrong-block unaudited` | 0 | `programs_charge_for_the_precompile_of_a_later_fork_as_revm_does`, which is new: the same forks, code, calls and gas, with `no-checks`. The script's main mode runs as it is |
| `witnesses_fall_off_as_runs_pile_up` | 0 | `cargo bench -p forewarn --bench steady_witnesses`, which is new: the same state, code, cache, disk, rate, time and limit, with checks on. It has 64 senders that wait for receipts, where the script had 1,200, so it also fails unless 97% of the rate holds, and the leader stays |
| `full_audit_falls_behind` | 1 | None needed: `--audit-share 1` is still taken |
| The two recorders | 0.1 and 1, by editing a line | None needed: the line is gone, so they run with every block checked |

## `audit_share`: the project's tests

| Test | Now |
|---|---|
| Those of halts, of wrong backups and of kept stores, in `crates/cli/tests` | The same steps and assertions. `pass-unchecked` stands for a share just over 0 or just under 1, and with `no-checks` for 0 |
| The two fault runs that aim at stale fills | The same flags and seed, with both of those planted |
| The test of a node's memory under the largest calls | Runs with checks on, within the same limit |
| Tests of wrong programs | They no longer expect a sweep's words. The halt's alarm, or `replay`, must name the wrong block |
| The schedule's stories and its random faults | Run on the schedule that clients wait for, which is the only one left. A new leader starts from a pass, and asks afresh. Steps, seeds and limits in steps are the same, but a step counts as 50 ms: that schedule waits a fixed second for a lost vote, which was longer than the whole run. It also doubles a stand-in's time three times. From 40 steps that made 320, and seed 157 then finished at step 714 of 700. So it begins at 5, and the longest is 40 as before |
| Tests of the saved position, the look back, the sweep, `data/led` and `history_blocks` | Gone with their code. `nothing_from_a_wrong_block_on_counts_as_checked_for_an_archive` and `one_order_ends_a_sweep_…` test what replaced them |
