# Tests that were replaced after 0.4.0, and whether each is as strict

A fault test may be replaced only by one as strict, and somebody who did not write the change must check that. The independent tester, a model, read the diffs of the tests from 7e5af448 to ab8e7939,
and ran the reproductions of earlier bugs, which are kept outside the project.

## Reproductions that no longer run as they are

On f8d0a2be, 130 of 135 exit 0 and five cannot tell. Five of the 130 prove nothing, since the new handshake turns them away before their keys are judged. Each of those ten was adapted as little as possible, and then exited 0.
So did those that later changes stopped. The ten controls of the bugs that were open in 0.4.0 exit 0. [The other controls](#the-controls) were run later.

| Script | Why it does not run | The adapted run | The project's own test |
|---|---|---|---|
| `five-damaged-alarm-files` | `data/alarm` is gone | Damages `halted-N`, and renames nothing by hand | `stores_that_a_wrong_root_discredits_are_kept_when_records_of_the_halt_are_lost` |
| `halt-during-backup-is-restored-as-sound`, `clear-halt-ignores-node-at-another-block`, `halted-node-serves-a-wrong-balance`, and the one above | A wrong block is now withdrawn, so there is no receipt and no halt | Pays through a leader whose `audit_share` is 1e-12 | `a_halt_during_the_copy_is_noted`, and `crates/cli/tests/operator/halts.rs`, which do the same |
| `hints-fill-leader-memory`, `oversized-hints-are-never-stopped`, `junk-precompile-hints-stall-other-followers` | Their relay reads 0.4.0's hello | Reads the new one. The leader peaks at 53 MiB and reads 83 MB, and no transfer is late | [Those of the fix](bugs/X6-one-followers-hints.md), unchanged. They test the limits, and not a real leader's memory |
| `removed-keys-still-work` in four modes, `removed-nodes-keys-halt-cluster` | They send an old hello | With the new one, a call and the audit's link are refused as a removed node's, and consensus messages change nothing | `a_removed_nodes_keys_get_nothing_and_change_nothing`. It sends no append, as the mode `lead` does |
| `cold-start-insists-on-bad-donor`, since the index left the store | It damages a `*.postings` file | Damages `*.entries` | `a_donor_that_fails_is_passed_over` |
| The recorder's check that a feed begins when it is made | A feed now begins at its `fromBlock` | Wants every log from that block, which is stricter | `listeners` in `crates/rpc/tests/api` |

## The project's tests

**Stricter, or restored.**

- Expected failures that now pass: the balancer that stamps no checks, the aborted poll, the nearly empty account's estimate, ethers' batch, and the early release's store without its archive.
- Expected failures that now check their cause: the dead founder, the narrow network, the jammed links, the renamed archive, and the repeat after an election.
- The halt's tests, which want the halt itself where they took "may have been halted". `doubt_outlasts_the_emptying_of_a_majority` is now a passing test of real nodes.
- The model check's rival keeps its disk, the uncapped floods have their first condition, web3.js's events are not sorted, and a start under a limit on threads must report a term.
- viem with fixed fees, and `eth.subscribe` with a `fromBlock`. The old barriers waited for the bug.

**As strict.**

| Test | Change | Why nothing is lost |
|---|---|---|
| `a_corrupt_leader_halts_the_cluster_…` | Traces the wrong block only after `clear-halt` | In the halt that is refused, which another test wants |
| `a_halt_during_the_copy_is_noted` | Also removes `halted-N` | Both refusals are still reached |
| The snapshots' expected failure | Split into a narrower one, and tests that pass | Together they have its cases |
| Three tests of a balancer's stamps | Stamp a health check too | With the same late time, so the new rule does not decide them |
| A reset after a poll | Split by a proxy's header | With none the filter may end, which is the fix. A repeat still fails |
| Two tests of many equal fills | Accept a refusal | Only after exactly all the values |
| `each_change_is_delivered_once_…`, `a_filter_goes_on_through_other_nodes_…` | The first poll has the past, and comes before `eth_getFilterLogs` | `listeners` has the other order |
| Three tests of an alarm's words | Read the cause from `forewarn status`, or want it absent from a client's view | The same words |
| Tests of a halt, and of wrong programs | Their leader waits for no check | The same assertions. New ones want the block withdrawn, and the right result |
| Three tests of who checks a wrong block | Want a withdrawal, not a halt | It must still be found, and at the same block |
| `a_corrupt_follower_withdraws_…` | Pays all 128 accounts | It no longer guesses whose turn a block is |
| The audit's turns | Now shares, in `rotation.rs` and `check/tests/schedule.rs` | The same mistakes and halts. A former leader is tried with both kinds of block |
| The uneven logs | One node's segments are 9 KiB, not 8 | One entry had come to lie in all five spoilt files, which nothing could mend. The test now asserts that none does |
| Postings, and the window of history | Now the index's tests | The same sweep of damage. A widened window must now answer, and exactly |
| Unit tests of mending, stand-ins, `remembered` and retired programs | Moved with their code | |
| `a_write_that_fails_leaves_nothing_…` | Sets its limit again if a write in flight passed it | The assertion is the same |
| The simulation's storms | Real bytes, and one more draw | The checkers are the same, but a seed no longer gives its old run |
| Paths of `lock`, the log's record, `--open`, the calls that the fault library intercepts | Follow the code | |

**Deleted with reason.** Two expected failures that no fix could pass: a WebSocket that only sends no more, and a repeat within 10 ms of the window. Two more, viem's busy poll and web3.js's 50 blocks, now hold the manual's warning true.
All four are still known issues. The tests of being unsure of a halt, and of the audit's resting, went with that code.

**Less strict.**

| Lost | What it leaves |
|---|---|
| `a_turn_that_is_left_raises_the_alarm_until_it_is_taken` | Nothing tests the alarm `audit-behind` |
| Two tests of the memory that waiting checks hold | No test bounds a check's memory |
| `the_audit_keeps_up_on_a_follower_with_no_core_to_spare`, an expected failure | No test shows that it now does |
| `a_replica_that_alone_disagrees_…` now spoils a slot that no recent block wrote | A check takes recent values from their blocks, so it no longer notices that its own store has a recent one wrong |
| The `shuttle` test of the postings' buffer | `a_reader_misses_nothing_while_the_threads_work` has real threads only |
| A damaged `data/alarm` or `data/retired` mended itself | At the upgrade each needs the operator, as the manual says. So does `data/retired` later, if no program is retired |

## What the fixes left open

| Left of | Is it shown that no fix is possible? |
|---|---|
| [L18](bugs/L18-old-folders-and-one-empty-disk.md): a majority of snapshots, after every machine has rebooted | **For whole machines, yes:** the disks equal a tolerated power cut's. **Not if only the node's volume goes back.** A copy of `remembered` on the system's disk would show that, and `$RUNTIME_DIRECTORY` may already name such a folder. That copy has since been added |
| L18: snapshots within 5 s of the others' stopping, and an empty disk | Yes, given that a power cut may take 5 s to reach every machine |
| [L20](bugs/L20-late-volume-is-overwritten.md): a first start without the log's volume | It loses nothing |
| [L21](bugs/L21-failed-sync-is-believed.md): another program is told first | No. It was reproduced, and is fixed |
| [L23](bugs/L23-halt-is-forgotten.md): the file is deleted on every node | Yes, unless the audit finds the block again |
| [W2](bugs/W2-ten-receipts-for-one-payment.md): viem asks for no fill, or reaches no node | Yes. The node gets only the same bytes twice |
| W2: a majority restarts between two fills | **No.** A node could refuse claims for its first 10 s, at the price of such payments after each cold start. The first payment must also stay unsent through that start. Claims have since been made to outlast a restart, and a node that has lost them waits |
| W2: random limits match after a restart | No. Claiming every fill would end it, and was judged too costly. It has since been [fixed another way](claimed-fills.md#a-node-that-has-forgotten-waits) |
| [W13](bugs/W13-halted-node-serves-a-wrong-balance.md): what was served before the halt | No, and a block is now checked before it is served |
| [W14](bugs/W14-listener-from-a-past-block.md): viem's filter ends within a block | Yes: viem's next filter names the block after. It reports the end |
| [W16](bugs/W16-estimate-steps-over-the-limits-that-work.md): a contract refuses much gas | Short of trying every limit, yes |
| [W17](bugs/W17-aborted-poll-loses-its-changes.md) behind a proxy, and [viem's busy poll](bugs/W-busy-viem-client-repeats-a-poll.md) | Yes. The node gets what it gets from a client that has read the reply |

## Trying to break the fixes

Three faults were found: [viem's estimate used up its payment](bugs/P-estimate-uses-up-its-payment.md), [an unheard member counted as away](bugs/H-unheard-member-counts-as-away.md), and the rest of L21. These held, on real nodes:

- **The upgrade from the released 0.4.0**, each time followed by a restart, a backup, a restore, a rejoin, an added node, a cold start and `verify`. The old cluster was killed under load, halted, cleared of a halt, never started,
  grown and shrunk, or of four or nine nodes. It had an archive, mounted volumes, an empty disk, or a node that was behind or still copying. It was also upgraded one node at a time by mistake, and had its first folders copied over it again.
- **Volumes at `data/` and `data/log/`**, under load: a majority unmounted and mounted twelve times. Then a new volume, an empty one mounted over a running node, and the old one back.
- **A halt:** about 170 calls on each of five nodes, by number, tag and hash. None showed the wrong block, also on a node that was down when the halt began.

## The controls

On 6726f4ed, 111 of the 118 controls exit 0, none exits 1, and seven cannot tell. In each of those the script or its set-up is at fault, and it exits 0 once that is mended.

| Control | Why it cannot tell | Mended by |
|---|---|---|
| The three that need a halt | A wrong block is withdrawn | As above |
| `more-damage-hides-a-lost-last-write`, `shaped-payment-keeps-node-down` | They expect one entry for a block | [Allowing for its pass](replaced-tests-of-redesigns.md) |
| `sums-of-given-up-blocks-pay-twice` | No block commits in the moment between its two kills | Freezing the first two nodes beforehand. With its trigger it then gives up 28 blocks, and exits 0 too |
| `web3py-send-fails-though-paid` | It was given no Python with web3.py | Giving it one |
