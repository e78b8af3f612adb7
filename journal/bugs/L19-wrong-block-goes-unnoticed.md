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
| The share was 1/32, and after a first fix 1/8 | Every block is audited. [What that took](#every-block) |
| A retirement had only calls of one selector and length checked, though the bug may be shared | The check covers every block that the audit has not found sound. The record of turns notes the last block that was passed over, so on a chain that was always audited it ends at once |
| A wrong old value retired no program, since the leader's store gives one too | The leader compares its own blocks with its cache. If that held the true value, the store was not at fault, and it retires the programs of the calls that wrote the key |

## Tests

In `crates/audit/tests/rotation.rs`, each seen to fail before the fix:

- `an_old_value_that_a_followers_memory_contradicts_halts_every_node_in_a_block_that_is_not_drawn`
- `the_turn_of_a_follower_that_is_down_is_taken_late_by_another`
- `turns_that_every_follower_missed_are_taken_after_a_restart`
- `by_default_a_wrong_result_halts_the_cluster_in_a_block_that_a_lesser_share_would_not_draw`. As an expected failure it named the share of 1/8, and it now takes the default
- `a_wrong_result_has_the_same_contracts_other_functions_checked_too`
- `a_wrong_old_value_of_a_slot_retires_the_program_that_read_it`. Its leader now has the slot in its cache, as a real one does. `a_program_that_reads_a_wrong_value_is_retired`
  in `crates/cli/tests/programs.rs` shows that on real nodes, with a planted bug, and fails if the leader retires nothing

The alarm's timing and the merging of records have unit tests in `rota.rs` and `coverage.rs`. `the_leader_reports_blocks_as_checked_although_a_follower_is_down`
runs real nodes. The test of the sweep after a retirement needed a wrong block that the audit misses, and got one from a follower that was down.
That block is now made before the audit begins, and the assertions are the same.

`full_audit_falls_behind` gave 80% on 0.3.0, and gives 101% now: a few blocks from just before its window are audited within it.

Two trials on five real nodes, which are not in the tests:

- At 4,000 `checkout` a second, a follower was killed, and later the leader. 24 and 29 blocks were audited late, and each time the audit had caught up within 15 s.
  A late block of about 18 payments took a thread over a second, so a larger debt will raise the alarm.
- With every follower's share set to 0, the leader showed the alarm in `forewarn status` after a minute, and passed `/health`. `restart` worked
  under the alarm, and with the share put back the audit caught up and the alarm ended.

## Every block

With only the setting changed, three followers audited 15% of the blocks at 7,500 `checkout` a second, which is each one's part of 20,000 on nine nodes. They now keep up.
These were single runs of a release build without LTO, on a 32-core machine whose load average was 60-200, so they are no measure of speed.

| What held it back | Change |
|---|---|
| A block's root was hashed from the last block that carries a lattice, which was a quarter of the audit's CPU | The block that carries one checks all roots since the one before. A wrong root with right writes is so found up to 128 blocks later |
| Four threads waited for each cold key that a block only reads | Sixteen do, of which three may run at once. Those that wait may hold 96 MiB between them |
| History was searched for the keys that the block itself wrote, and the further from the head, the longer | Those come from the block. The newest block goes first |
| In a backlog, each key that a block only reads took a search of every run of postings, which have no filters for keys. A follower caught up by about 350 payments a second | The run that holds the key's newest value usually shows that it is older than the block. A follower caught up by 2,200 a second, beside 1,000 new ones |
| A backlog could take every examiner, so that new blocks grew old too (reasoned) | It gets ten |
| Old values waited for a thread that was executing, and are far slower to check late | They have a thread of their own |
| A late turn decoded a block at each step of its search for the write before | It decodes only the last |
| On a saturated disk, a flush would have queued behind 100,000 of the audit's reads (reasoned) | They have the lowest priority |

Nine nodes on that machine, at a load average of 50-140, carried 20,000 a second for 45 s with none refused, through a kill of the leader. The audit took 3 to 7 cores in all, and did not keep up:
it had about 70% of the blocks by the end. At 3,000 a second it cleared the backlog in 25 s, and the 74 late blocks in 40 s more.

Two wrong turns:

- Asking the postings from 32 blocks back, to keep the lock of the recent blocks short, made the audit far slower, for that same lack of filters. It asks from 256.
- An examiner could take a block before the applier had published it. One in 200 failed so, and was taken late.

## Cost

- A follower's audit takes 0.35 to 0.4 ms for each payment of its turns on that busy machine, where recovering a sender took twice its usual time. With eight followers at 20,000 a second that is half a core to one core each.
- Each follower reads the cold keys of an eighth of all payments, which about doubles its reads. Its applier starts those of the written keys, at about 3 µs each.
- Every node's applier names each written key twice, and looks it up in the cache once more.
- A burst that saturates the followers leaves a backlog, and the alarm if that lasts a minute. Late turns are slower still, since each old value takes a search of every run of postings. A saturated disk makes turns late, and so does the loss of a follower that had a backlog.
- After a retirement, blocks that were not audited are all executed, where only those with one kind of call were.
- Sixteen more threads, a message of up to 0.4 KB to each peer each second, and `data/audited`, written every 10 s. A folder without it opens as before.
- A node's `forewarn.toml` names its share, so an upgraded cluster stays at 1/32 until that line is changed.

## What the fix broke

The costs tester widened `history_blocks` and restarted. Three of four healthy followers then held themselves damaged, and the cluster stopped.

A late turn looks up the write before each old value. That search began at the oldest indexed block, and read that bound again when it ended. If history had meanwhile been indexed
back to block 1, a search that had found nothing was taken for one of the whole chain, and answered with the genesis value. The race was old, but only disputes, sweeps and reads after a halt had reached it.

The higher of the two bounds now counts, at no cost. `the_genesis_is_not_taken_for_the_last_write_while_history_is_restored` in `crates/ledger/tests/ledger.rs` failed before that. The tester's script and its control exit 0.

Auditing every block also [delayed payments](H-audit-delays-payments.md).

Its memory was undercounted, as a tester suspected. A block kept all the code that it had read, and none of that counted towards the 96 MiB. It now keeps 4 MiB, and all that it reads counts.
`only_so_much_of_the_code_that_is_read_is_kept` and `the_code_that_a_turn_has_read_counts_as_memory_that_it_holds` failed before.

## A key that has left the leader's cache

A review of changed tests found that the first fix had put the slot into the leader's cache in its test. Without that, no program was retired. The leader now asks its store for written keys that its cache lacks, without waiting.
`a_wrong_old_value_of_a_slot_that_has_left_the_leaders_cache_retires_the_program_too` was an expected failure until then. The test of a stale value from the genesis now has a wrong store, since it requires that nothing is retired.

Those reads at first had no limit of rate, and the audit's tester saw 20,000 to 60,000 a second with a cache of 2 MiB. There are now at most 1,000: `the_leader_asks_its_store_for_only_so_many_keys_in_a_second` failed without that.

## A block that the leader did not compare

A leader that ended before it applied the block, or had used up those reads, retired nothing. The cluster halted, but the program ran again after `clear-halt` or a restore.

The burden of proof is now the other way round. The follower that confirms a wrong old value asks the leader whether its own state held every old value of that block (`inquiry.rs`).
Unless it hears a yes within 2 s, it retires the programs, and only then halts. Two other fixes were weighed:

- Retiring on every wrong old value is shorter, but one flipped bit in a leader's store would retire sound programs for good.
- Retiring in `clear-halt` would do the same, and would miss a restore.

`a_wrong_old_value_retires_the_program_although_the_leader_did_not_compare_its_block` was an expected failure until then. It and `a_wrong_old_value_retires_the_program_before_the_halt_although_the_leader_stays_away` fail without the fix.

It costs up to 2 s before such a halt, if the leader is silent, and the leader keeps a note of its last 16,384 blocks. A leader of 0.3.0 gives no answer.

## What remains

A wrong block is receipted before anyone checks it. To prevent that, followers would have to execute every block before they acknowledge it.
