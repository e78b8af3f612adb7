# Old repeats got `undated` from a node that was paused just after it restarted
Status: fixed

**Seen.** `replicas_under_faults_of_machine_disk_and_network_break_no_promise` broke `resubmission-is-safe` in 2 of 7,568 checks. It had passed in the two runs before, with the same node code. Both payments were applied once, and the answers said so.

**Cause, by the node's log.** The node learnt of the two blocks 1.5 s before it stopped to repair a flipped bit. It caught up at second 61.6, and was paused from 61.8 to 63.7. The repeats came as it woke.
So it could not rule out that they had lain there since its first 2 s. [The manual](../../docs/api.md#repeats) had both exceptions. The judge allows each, but not one after the other.

**Fix.** A restart no longer starts the 2 s again.

| Cause | Now |
|---|---|
| The note had only a block that was already 2 s old | It also has later ones, with their times by the clock that runs from the boot. After a reboot they count from that, or from later if the wall clock says so |
| A server began as after a hold-up of 60 s, and a pause in its first 150 ms continued that | Only the connections that waited in its socket are so old |
| The note's hash was checked at the start, when a node that has rejoined lacks that block. A [second line](P-undated-after-a-rejoin.md) made up for it, which 0.4.0 does not write | The hash is checked when a repeat needs it. That line, and the manual's exception for 0.4.0, are deleted |

| Rejected by reasoning | Why |
|---|---|
| Delete the note, and go by the block's time or the leader's word | A node that was away at the commit would give a second success before *it* has known of that for 2 s, which "Success means committed" forbids |
| Delete the note, and serve 2 s after catching up | It keeps the promise, but calls that wait through a restart, and a whole cluster after a power cut, would wait 2 s more |

**Cost.** Up to 40 writes a second to the page cache. Syncs stay at four.

**Tests,** seen to fail first: `…_that_is_paused_just_after_its_restart` and `…_that_rejoined_past_a_note_of_0_4_0` in `cli/tests/recovery/repeats.rs`. The judge is unchanged.

## Blocks that were never noted
A node cannot tell a block that it never noted from one that it never knew: those of its last 25 ms, of 0.3 s before a power cut, or all if the file is lost. A pause in its first 2 s could still fail the fault run.

**Fix.** Such a node serves 2 s after catching up, and says `recovering` until then. It waits only if a block past its note has transactions, and not after a restart in place, which misses none that it showed.

| Rejected by reasoning | Why |
|---|---|
| Hold only the repeat for 2 s, and let it succeed | Two calls that came together could both succeed |
| Refuse only the repeat, as a recovering node would | viem fetches the receipt after error 4, and throws after error 5 |
| Refuse only sends | The node would pass `/health`, and fail payments |

**Test**, seen to fail first: `a_repeat_gets_its_original_answer_from_such_a_node_though_it_has_no_note_of_the_block`.

**Cost.** On a busy chain a node serves 2 s later after a crash or a stop, and so does a cluster after a power cut. It votes and leads as soon as before.
