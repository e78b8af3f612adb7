# T: tests that fixes had made weaker

Status: fixed

**Found** by reading every change to an existing test since 0.3.0, and the notes of those who made them. Whoever restored these wrote none of the changes.

**Cause.** A fix broke a test, or hid a planted bug, and the test was changed to fit.

| Test | How it had been eased | Now | Seen to fail when |
|---|---|---|---|
| The log's `Subject::salvage` | It dropped every entry whose id it did not expect | It follows the true route, and may drop only an entry that the test itself wrote and replaced | The remains make up an entry past a term's end. Five tests fail, and none did |
| The simulated operator | It started new machines unasked | It waits for `NoMajority`, and starts only nodes that the alarm names | The alarm names nobody. That passed before |
| The planted `QueueWithdrawn` | It also turned piles off | One fault. Its story has eight rounds 40 ms apart, too fast for a pile. The old story stays, with its limits, for the sound leader | It is planted: the first seed stands still |
| The planted `ForceOfOldMembers` | It also turned off the wait for a stranger | That is `MusterPastStranger`. Each has its own story | Either is planted |
| `lose_the_end_of_a_term` | Only the headers of 0.3.0 | Three cases run on both kinds. The fourth had a test for each | A record's link is misread |
| The halt for a wrong result, by default | 30 s in place of 6 | 6 s, for every node | A finding is held back for 7 s |
| A wrong old value retires its program | The leader first cached the slot | The case without is `a_wrong_old_value_of_a_slot_that_has_left_the_leaders_cache_retires_the_program_too` | It failed as it stood: see [L19](L19-wrong-block-goes-unnoticed.md) |
| `a_newcomer_takes_its_own_data_for_no_leftovers` | It gained a second start, which noted the keys if the first had not | One start, and data as peers send it | The first start notes no keys |

## Storms that showed less than they seemed to

**No storm filled `witnessed`.** Simulated nodes now note what the others remember. In `snapshots_stop_the_cluster_only_while_they_are_a_majority` notes go back with their disks, and in the end a
majority's do. It loses entries if the muster ignores the notes, and stays stopped if an equal note counts as an old one. The simulated note is durable at once, so a power cut between a write and its sync is not covered.

**The forced starts that give blocks up** did have the lost return, but:

- The clients had stopped by then, so only blanks and empty blocks were lost. In 15 of 100 seeds a node returned with a lost block and stopped.
- A node that has stopped passes for settled. So any node could have stopped, the survivors too.

The clients now go on. Only a node that knew of a lost commit may stop, and one in four returns with no sign of it. Of 2,000 seeds, 952 gave transactions up, 857 stopped a node, and in 566 one let a
lost block go and rejoined. The test requires a share of each. It fails if a node stops for entries that it never knew to be committed, and did not before.

## Wrong turns

- No spacing of rounds from 300 to 900 ms tells `QueueWithdrawn` from a sound leader with any margin.
- An operator who stops only the holders of a rival's very last entry, and replaces one machine for each alarm, needed four alarms in seed 650. That is over the storm's 8 s. The limit stayed, and the operator
  now does all that one alarm calls for. 4,000 seeds pass.

## Changed, and left so

| Test | Why it is no weaker |
|---|---|
| `a_save_removes_the_changes_that_it_covers` applies its blocks before it waits for the sums | Saved sums past the store may be of blocks that a forced start gave up, and must now wait for their own |
| `latest` without a leader reads a balance, not a nonce | A nonce now fails there, which `stale.rs` checks |
| A recovering node may answer `eth_chainId` | The changelog lists that as a change |
| The lost archive's test also removes `log/held` | Or the start would not need the archive |
| The sweep's wrong block comes before the audit begins | A follower that is down no longer loses its turn |
