# Thirteen small changes to the check's wait and the leader's CPU

**No change here has a recorded gain by itself.** Their figures, if any were taken, were lost. This is what their commits and tests establish.

## The wait for checks

They answer [the third run on nine machines](checks-on-nine-machines.md#the-third-answer), where `mix` had p99 176 at 40,000 a second and 313 at 60,000. In the fifth, with all thirteen and on other machines, it had 77 and 168.
That does not say how much was the machines'.

| Commit | Change | Why | Test of its own |
|---|---|---|---|
| 016ef769 | A node reports a block's write together with its pass, or after 25 ms | A held block's own commit shows nothing, and cost each follower an acknowledgement and a notice | None |
| fb0eac4c | A block lasts at most 4 ms, and a quarter of the backlog's time | Each later stage takes a whole block, so a millisecond more costs a payment about three. The price is more blocks | None |
| a42ce356 | A hinted check reads at once all keys that the trail has and its hint lacks. Costly checks run at a higher priority. A stand-in stops when the block passes | It ran once for each level of reads, and a costly check holds up every later block | None |
| 86498659 | Urgent threads ask for short time slices | A nice value gives a share of the processor, but no prompt turn. Kernels before 6.12 ignore it | None |
| c78984f3 | Hints' values are usable for 256 blocks, not 64 | Behind a backlog they were read again, when followers had least to spare | The window's floor, in `check/tests/shares.rs` |
| 89a92877 | A check with no hint scouts a list's keys | It read some 350 keys one at a time, and every later block waited 0.4 s | `a_list_whose_every_entry_is_guarded_takes_one_round_of_reads` |
| a9a6b5ed | No hint is begun for a transaction that is already in a block | A follower that fell behind read its keys twice | None |

The branch `checks-abl` has switches, by the variable `OFF`: `ack`, `trail`, `prio`, `slice`, `window` and `scout`. Short blocks and the last row have none. No run of them is recorded, and a machine with a load average of 100 to 400 could not time them.

fb0eac4c broke two tests in `pipeline/tests/pipeline/execution.rs`, which counted the wait for the last block's cut as a wait for reads. They now bound the two apart.

## CPU

| Commit | Change | What is known |
|---|---|---|
| 7f15d45c, 175a6f96 | A large batch of signatures is summed in affine buckets | Six multiplications for an addition, not eleven. [A count](leader-cost.md) gave 0.8 µs a payment. It starts at 64 or 160 proofs, by the processor, which its commit says were measured. An addition of equal points fails the sum, which is tested |
| e8606af0 | Witnesses' tokens are hashed with TurboSHAKE256 | Half of Keccak's rounds, for two tokens a write on every node, and ten a witness on a follower |
| 5f81b926 | A bucket's prints are fetched only if its witness does not add up | They take five lines of memory, which was the preparers' longest wait |
| 46732d3b | A long list's witnesses are found by halving | Each of a payout's hundreds of keys searched all of them twice |
| 16cdb20e, 175a6f96 | A witnessed value passes by a full cache the first time | It saves a lock and two lines of memory. `a_key_passes_by_only_a_full_set_and_only_once_and_then_stays` tests the rule |
