# H6: a cold start waited for one member's whole copy

Status: fixed

**Found by** the consensus tester. A member that was far behind, or had a flipped bit in its store, kept nine nodes down for as long as it copied. With its `data/` deleted, they were back in 0.3 s.

The operator tester found a wait that never ended: in a halted cluster no copied store passes its check, and the halt is cleared only by a leader.

**Cause.** A node has no core until its data is whole, and a stand-in spoke only for a disk that showed nothing.

**Fix.** A stand-in now starts before any copy, and answers with the log's true last entry. It stores no term, which [a muster now allows](H4-one-disk-blocks-a-cold-start.md) any minority. It is silent while the log is being mended, and while
the store shows entries that neither the log nor `remembered` names. A node no longer copies from a recovering peer for being far behind, unless that peer has more than its own log.

That left a wait when the copying node alone had the newest log, as the last leader often has. Letting it vote as an empty disk would trade a loss for the wait, since the other holders may be old. So the others now
take that end from it, if it only lengthens their logs, and one of them leads. A forced start takes none, since the operator may have to choose against it.

**That lost receipts**, as the tester of the second fixes showed. Three of five machines were deployed again from `init`'s folders. Each judged by its own log that the cluster had never run, took the
survivor's end, and so got a term and passed for sound. Any answer now shows that the cluster has run, and an unused disk takes no entries.
`unused_disks_do_not_pass_for_sound_by_taking_the_end_of_a_node_that_cannot_lead`, in `signs.rs`, failed before. The first rule alone passes it; `an_unused_disk_takes_no_entries_from_a_node_that_cannot_lead`, in the simulation, fails without the second.

**Tests.** In `crates/cli/tests/recovery/waits.rs`, `a_cold_start_does_not_wait_while_a_node_with_a_whole_log_copies_a_store` fails on 0.3.0, and `a_cold_start_takes_the_last_blocks_from_a_node_that_copies_a_store` waited until the ends were taken.
A hundred storms run with such stand-ins. Both modes of the script exit 0. The operator tester's cluster has a leader again at once. Its script still exits 1, because `clear-halt` now wants the emptied node
stopped and named in `--emptied`. With that one step changed, payments go on, as `a_halted_cluster_starts_again_beside_a_node_that_was_emptied_for_it` in `crates/cli/tests/operator/halts.rs` requires.

**Cost.** One idle thread. The wait remains, with a true alarm, in a forced start, or if no other log is a part of the newest.
