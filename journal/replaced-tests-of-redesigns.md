# An independent check of the tests that the redesigns replaced

## The problem

Six redesigns changed or deleted tests: the index, the split check, the start-up machine, the volume, passes, and clients' keys. A replaced
test must be as strict as the old one. A tester, a model that wrote none of that code, checked each.

It read both versions of each test that the authors listed. To find what they had not listed, it also compared the named tests of 0.4.0 (1,349)
with those after the redesigns (1,562): which are gone, have moved, have fewer assertions, or are newly ignored. That would miss an unlisted
assertion that was loosened in place. Of the unit tests that were deleted with their code, it read four, and judged the rest by their names.

## Three were weaker, and are put back

| What was lost | Put back as, in `crates/audit/tests/` |
|---|---|
| `a_turn_that_is_left_raises_the_alarm_until_it_is_taken` went with `rota.rs`. The alarm `audit-behind` stayed, and no test raised it | `rotation.rs`: `a_block_that_is_left_raises_the_alarm_until_it_is_checked`. It takes a minute, as the courier has no clock to set |
| `a_false_posting_with_sound_checksums_is_found` moved into the index's crate, so it no longer ran `verify` or `replay`. `a_damaged_index_is_found` runs them, but a checksum alone passes it | `index.rs`: `a_false_or_missing_posting_with_sound_checksums_is_found` |
| `turns_that_every_follower_missed…` hid a wrong block at 67 of 70. It now uses only 0.4.0's blocks, and that file's tests of today's blocks inherit just one | `rotation.rs`: `a_new_leader_passes_no_wrong_block_deep_among_those_that_it_inherits` |

Each was seen to fail with a bug put in: an alarm after 5 s, a `verify` that ignores the index's verdict, and a leader that passes what it inherits.

## The rest

| Redesign | Test | Verdict |
|---|---|---|
| Index | `cut_unevenly`, with 9 KiB for 8 | As strict. The test needs one sound copy of each entry, and now asserts that there is one |
| | `a_run_of_the_index_is_made_again` | As strict: the same sweep, on the file that took the postings' place |
| | `a_store_without_postings_of_corrections…` | As strict. The one assertion that went was of its set-up |
| | `…refused_until_it_is_widened` | The promise changed. It now demands exact values at all 36 blocks |
| | `the_genesis_is_not_taken…` | The race went with `restore_history`. The value is asserted as before |
| | The early release's store with no archive | Stricter: it was an expected failure |
| | `a_value_is_never_seen_before_its_blocks_postings`, and the same assertion in `a_read_beside_the_applier_is_never_stale` (not listed) | **The same case, by a weaker method.** The order is now that of two calls in `Ledger::apply`. `reads_are_exact_while_blocks_are_applied` and `a_reader_misses_nothing_while_the_threads_work` race it on real threads, but nothing runs it under `shuttle`. Not put back |
| | The store's other tests of postings | Their code is gone. `crates/index` counts the reads of an unknown hash, and bounds rewrites |
| | Smaller memory budgets, and the manifest's digest | As strict. No bound was raised |
| Split check | The other tests of `rota.rs`, `coverage.rs`, `cores.rs` and `examiner.rs` | Turns, rests and lent cores are gone. `check/tests/schedule.rs` has silent, slow and absent checkers, and blocks that are let by |
| | `the_audit_keeps_up_on_a_follower_with_no_core_to_spare` | It was an expected failure. Checks can no longer fall behind receipts. No test bounds what they cost a busy follower |
| | `a_replica_that_alone_disagrees…` | As strict: one wrong value, one block, the same alarms |
| | `where_the_audit_began_is_saved_at_once` | Stricter: a second less, and it asserts the position |
| | `nodes_that_have_lost_their_record…` | As strict. It asserts the halt, where the old one read a byte of the file |
| | Three sweeps that delete `data/checked` | As strict. Otherwise the audit would find the block, and the sweep would not be tested |
| | The two of a former leader | Stricter: both kinds of block |
| Start-up | `mend`, `failures`, `early` and `record` | As strict. `mend` has a fake peer, so its two tests no longer cross a socket |
| Volume | `read_faults.c` | Stricter: it intercepts two more calls |
| Passes | Those that use `pass_unchecked` | As strict, for the halts that remain. `withdrawals.rs` has the same fault under default settings |
| | `a_wrong_result_is_withdrawn…` | Stricter: it demands the right receipt and a replay, not an error |
| | `a_corrupt_follower_withdraws…` | **Looser by itself:** the follower gets about 32 chances, not one. `a_replica_that_alone_disagrees…` still gives it only one, so it is left |
| | Three that expect a withdrawal for a halt | As strict: each asserts the exact first ruling |
| | `a_call_may_be_answered_once…` | Its wait is gone. `withdrawals.rs` asserts what each call gets |
| | `a_payment_applied_twice_is_caught`, with checks off | As strict: it tests the simulation's judge |
| | `replication/tests/cluster.rs` | The same assertions. Its blocks need no pass, so it does not test held ones |
| Clients | `a_url_of_another_kind…` | The old refusal is gone. The new test also asserts that no key is shown |
| | `--open` in three tests | The same assertions |

## Runs on real processes

The same tester tried to break the new promises, on a debug build and a saturated machine, so no time below means anything.
The recorder's judge was changed in two places: a feed with a `fromBlock` may begin in the past, and a run with a planted bug may end with a withdrawal's alarms.

| Nodes | Faults | Result |
|---|---|---|
| 9 | Kills, pauses, cuts, old and empty disks, late volumes and backups. Two nodes have `flipped-bit` | 4 withdrawals, no violation, and no other node blamed |
| 9 | Blackouts, forced starts and old folders, with an archive | No violation |
| 9 | Bad links, failing, hung and full disks, and changes of members. Three nodes have `flipped-bit` | 11 withdrawals, no violation, and no other node blamed |
| 5 | Random contracts that create, destroy, and read the coinbase and block hashes, across withdrawals. Then a lost index, lost files of the log, a rejoin, and restores to the blocks around a withdrawal | 35,293 receipts, the same on every node. Every folder replays |
| 5 | One node's index is spoilt 26 times, in nine ways, running and stopped | 13,640 right answers, and no false `null`, empty list or `nonce too low` |
| 5 | Keys, roles and quotas by the manual, with bad input, old and empty disks, and restores | No removed or missing key got a result |
| 9 | Power cuts on ext4, also with full disks, and flipped bits | No violation |
| 9 | Frozen, slow, hung and emptied nodes, thin links and late volumes, after stand-ins got a budget. One node has `flipped-bit` | No violation |
| 5 | Deadlines of 0 to 200 ms and a shared archive, across 7 withdrawals | 4,307 final statuses, and none changed |

It found that a maker that restarted before its block was withdrawn never examined itself, that no alarm named it, and that `audit-behind` could be raised falsely.
Those are fixed, and were run again. Still open: `verify` and `replay` take a held block for part of the chain, and a call that waits at a node that leaves gets no answer until its timeout.

## The old reproductions, now that blocks need a pass

On 5b38fff0, 128 of 139 exit 0. Blocks now have a second entry, which some of the others did not expect.

| Script | As it is | Adapted |
|---|---|---|
| `backup-bad-record-blocks-every-restore` | Exits 1: it takes record 151 for block 151, and so damages a block that it then wants | Damages record 303. Exits 0 |
| `more-damage-hides-a-lost-last-write`, in four modes | Cannot tell: it waits for a lag of one entry | A lag of two, and both are damaged. All exit 0 |
| `shaped-payment-keeps-node-down` | Cannot tell: the pass is the last record | Damages the payment's header, with and without the pass's. Both exit 0 |
| Three that need a halt | Cannot tell | [As before](replaced-tests.md). All exit 0 |
| `sums-of-given-up-blocks-pay-twice` | Cannot tell, twice: the forced start gives up too few blocks | An earlier kill did not help. Those were test builds. Unchanged, it exits 0 on the release build of 5f367de0 |
| `web3py-send-fails-though-paid` | Cannot tell: the run was given no Python with web3.py | It exits 0 on the release build of 5f367de0 |

## The injector's wait before a blackout

[It now counts a long absence among a blackout's faults](bugs/H-unheard-member-counts-as-away.md). This verdict is from reading the change.

It fits the promise as that now stands, and changes no seed, limit or judge. **It is not as strict as 0.4.0's,** since the promise itself is narrower.

- It also leaves out two cases that are still promised. An absent member that then loses its own disk is one fault, and counts as two. And one that was cut off from only some nodes counts as absent, though it kept up.
- `bring_old_disks` drew a blackout without the wait. It now waits, also when it goes on to draw a plain roll-back.

That wait has since been deleted. The node now reports its own absence, and the injector is 0.4.0's again.

## Confirmed reads, upgrades, feeds and the new backups

A checker that wrote none of these changes read each old test beside its new one. It also listed every test whose name had gone, which showed the backups' tests.

| Old test | Verdict |
|---|---|
| `a_halt_during_the_copy_is_noted` | **Weaker, and put back.** It had `restore` refuse a wrong block that no note named. The new form asks only `verify`. `a_wrong_block_that_no_audit_noted_is_not_restored` has the case again, and passes |
| `a_wrong_old_value_that_the_leaders_own_state_held_retires_no_program`, the lookout's two, and two assertions that no program is retired | **Weaker, on purpose.** [That behaviour is gone](what-halts-still-need.md). It costs speed after a halt, and no answer |
| Twelve of the backup's store, log and notes | As strict for the new format. Nine kinds of damage and four of unreadable object replace them, and the library's tests end a run at every request, and spoil every object. Those for earlier releases' backups are in `old_backups`. The promise is narrower: a run reads only 64 MiB of old objects, and the tests' backups are smaller |
| `no_block_has_a_leaders_stale_fill_or_wrong_store` | Stricter: five promises were excused. Its plant [could miss](bugs/T-early-election-plants-nothing.md) |
| `a_leader_whose_cache_is_stale_ends_…` | As strict. The node must now come back by itself |
| The harness's `invent`, which now deletes the sums | As strict. Its users would otherwise never get a wrong block |
| The simulation's refusals and reads | Stricter |
| `commands_that_run_at_once_…` | Stricter: two changes of leader, and the late command too |
| `the_state_outlasts_restarts_…`, `a_cluster_with_no_later_version_…` | As strict between them and `mixed`, which runs only with `FOREWARN_OLD_PROGRAM` |
| `a_subscription_sleeps_until_…` | As strict for matching. It gave the sleepers no ledger, and the new one calls `pass` itself, so the four lines that choose that have no unit test |
| `larger_sums_that_are_built_beside_writes_…`, the node record's copy | As strict. No assertion changed |
| The sync call's invalid timeouts, `check_transfers`, `a_dead_founder_is_replaced_…` | As strict. The first expects what EIP-7966 says |
| `a_backup_keeps_its_halt_without_its_notes_…` | Narrower, with no harm. It no longer has a `halted-N` file in a backup, which no release wrote |
| `replay_names_a_wrong_value_…`, which now adds the pass | Stricter: it also checks the block without one |
| `a_cold_key_costs_little_more_…`, which now waits for merges | The same limit and workload. It no longer meets a store that was closed in a merge, as it may have by chance. That cause of its one failure is a guess |
| `skipping_ends_where_…`, `fences_are_found_…`, `a_checker_that_reports_but_…`, `wrong_clocks_among_…` | As strict |
| The simulation's forced starts, with bases | As strict without bases. With them it excuses a cluster that stays stopped because no kept store meets a kept log. [Real nodes do stay stopped there](history-under-faults.md) |

## The last changes before 0.5.0

Another checker, a model that wrote none of these, read each. [It also repeated the fault runs](last-check-of-0.5.0.md).

| Change | Verdict |
|---|---|
| 69fea156: the store's restart test orders the merge and the fatal save | As strict: the same seed, checks and three retirements, and one more check at the end. It fails at once without the folder's sync in `Store::open` |
| b8414b87: the planted refusal runs alone | As strict for the product. Seed, workload and judge are the same, and the twin with no bug still runs in the crowd. It no longer shows that the judge would catch this bug on a crowded machine |
| dd55b7e5: the jam tests' data is ones, not zeros | As strict. Forwards now leave zeros out, so this puts the old load back on the links. No limit or assertion changed |
| 50888347: the simulation's fixed hash of keys | As strict, and a seed now repeats. Runs no longer differ in which keys collide. Real nodes keep a random hash |
| c76387be: a quoted donor's damage is not the node's own | As strict. A log that notes damage writes its own line, which the test still finds. The wait for node 1 is stricter, since a quotation no longer ends it |
| 6d42f7f7: `wrong-store` and `stale-fill` plant at the first leader with 100 writes | Stricter. The old plant could spoil few values, or none. Both still fail if no node reports the fault |
| 2c2e61f8: the steps that moved into `thin` | The same. With four periods they name payment 36 and period 3, as before |
