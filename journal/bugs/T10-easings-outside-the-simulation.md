# T10 and T12: eased and loose tests, outside the simulation

**Found by** the checker of the tests' history, which listed 21 easings. The simulation's are in [their own file](T10-simulations-easings.md).

| Easing | Outcome |
|---|---|
| Three tests hid a folder that was made again | Put back with the fix of L25 |
| Every base is 0 once `status` is calm | Put back, and passes |
| The rest restart before a paused follower wakes | `they_also_rejoin_a_leader_that_has_run_on` has no restart, and passes |
| 50 seeds of the checks' schedule | 200 again, and all pass |
| No real node is killed while its volume fills | `volume_crashes.rs` kills one four times, and replays the volume. It passes |
| A third alarm in the test of a machine that stayed up | All nodes now stop together, so each of the three can come only from that machine's copy. The test of L18 is the same without the copy, and starts |
| A second success is excused from the block's time | **Not changed.** The checker proposed to count from the first reply. But the test's own process reads that reply, and its stalls are what the excuse is for. So that would fail sound nodes |
| Error 5 is retried if the test's own sync took 1 s | **Not changed.** Sixteen clusters share that disk, and a node whose disk stalls is right to refuse. Watching only the scheduler would fail on other tests' writes |
| A check's memory | A single check has tests of its three bounds: code, values and the keys of one round. They pass |
| A wrong slot that a checker's block overwrites | Two tests in `halts.rs`, which pass. If the slot is in the cache, the node finds it. If only the store has it, the block may overwrite it unseen, and every block's state is then right |
| The `shuttle` test of postings | `index/src/buffer/races.rs` runs the index's buffer against a reader in every order, and passes. That a block is added before its values is one thread's order in `Ledger::apply`, which it does not run |
| A store that is closed in a merge | `so_it_does_once_a_merge_that_was_cut_short_has_been_made_up_for` closes one on purpose. A key costs under 1.1 reads once the next start's merges have ended. Nothing bounds it before |
| The bound of 32 KiB on the archives' state | 16 KiB again, or 128 bytes for each archive. Only the test with 160 archives passes the first, since each now has five lanes, checkpoints and summaries |
| The fault run's: `replay` on a flipped node, restarts that nothing explains, one run of all kinds | Put back with [T11](T11-the-judge-excused-too-much.md), and they pass |

| Loose test | Now |
|---|---|
| Three tests that need SeaweedFS ran without it | The profile `without-s3` leaves them out |
| L18's expected failure saw only a start | It asserts that the receipted nonces are gone |
| HAProxy's large request; ethers' batch; silent listeners | They assert HTTP 502, `nonce too high`, and that a new listener hears |
| H18's two accepted any figure | The bank's has an upper bound. In the other a cheap call never ends, so nothing is worse |

## Set-ups that failed in CI

| Test | Cause | Now |
|---|---|---|
| `restrictions_outlast_a_restore_from_an_archive_though_a_backup_lies_beside_it` | The first restored cluster sometimes wrote a head, and the second restore rightly would not choose | That cluster's folder is removed with the backup |
| `while_a_piece_cannot_be_made_…` | A folder in the piece's place failed a read, and a node with that alarm gives no backup | The piece goes after the store is saved |
| `a_value_that_cannot_be_decoded_is_repaired` | It forged the first balance in the file, which the salt chooses, and read only ten wallets of 64 | It reads them all |

A model that wrote none of these found each as strict as before.
