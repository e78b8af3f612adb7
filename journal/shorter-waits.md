# Thirteen small changes to the check's wait and the leader's CPU

Their first figures, if any were taken, were lost. Most were [measured later](#each-by-itself), and [five show nothing](#the-other-six) above the noise.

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

fb0eac4c broke two tests in `pipeline/tests/pipeline/execution.rs`, which counted the wait for the last block's cut as a wait for reads. They now bound the two apart.

## CPU

| Commit | Change | What is known |
|---|---|---|
| 7f15d45c, 175a6f96 | A large batch of signatures is summed in affine buckets | Six multiplications for an addition, not eleven. [A count](leader-cost.md) gave 0.8 µs a payment. It starts at 64 or 160 proofs, by the processor, which its commit says were measured. An addition of equal points fails the sum, which is tested |
| e8606af0 | Witnesses' tokens are hashed with TurboSHAKE256 | Half of Keccak's rounds, for two tokens a write on every node, and ten a witness on a follower |
| 5f81b926 | A bucket's prints are fetched only if its witness does not add up | They take five lines of memory, which was the preparers' longest wait |
| 46732d3b | A long list's witnesses are found by halving | Each of a payout's hundreds of keys searched all of them twice |
| 16cdb20e, 175a6f96 | A witnessed value passes by a full cache the first time | It saves a lock and two lines of memory. `a_key_passes_by_only_a_full_set_and_only_once_and_then_stays` tests the rule |

## Each by itself

One build had [a switch for each](../experiments/cpu-switches). The machine's load was 200-340.

On the leader alone, by [this method](stalls.md#how-it-was-measured), in µs a payment:

| Change | Workload | Gain |
|---|---|---|
| Witnesses found by halving | `mix` | 0.7 ± 0.2 of the large preparers' 5.5 |
| TurboSHAKE256. The switch does the other twelve rounds on a copy | `checkout` | 0.30 ± 0.05 of the applier, and 0.1 ± 0.2 of the preparers. Hinters were not measured |
| Prints fetched only if needed | `mix`; `checkout`, saturated | 0.6 ± 0.3; 0.5 ± 0.5 of the preparers |
| Passing by a full cache | The same | -0.1 ± 0.4; 0.9 ± 0.5. **Not shown.** The rig's cache starts empty |
| Affine buckets | `checkout`, saturated | **A loss of about 0.2** with IFMA, by samples, in each of four pairs. By the preparers' time, a loss of 0.8 ± 0.6. They stay, since AVX2 was not measured, and its multiplications are dearer |

On four real nodes without LTO, in three runs of 8 s each, in turn:

| Change | Set-up | Figure | Without | With |
|---|---|---|---|---|
| Scouting a list's keys | `bulk` at 1,000 a second, `--hint-fault missing` | Mean ms that the last check ran | 118, 111, 110 | 11, 13, 12 |
| | | A follower's costly checks, µs a payment | 74, 64, 58 | 24, 28, 31 |
| Reading the trail's keys at once | `mix` at 4,000 | Its ordinary checks, µs a payment | 23.6, 23.2, 23.6 | 13.0, 16.9, 19.9 |
| | | Hinted, of every 100 payments, at least | 68, 76, 84 | 51, 67, 93 |
| A write reported with its pass | The same | The leader's incoming links, µs a block | 653, 690, 752 | 452, 537, 674 |
| | | A follower's | 240, 250, 264 | 197, 207, 234 |

So the trail's keys save about a quarter of a hinted check.

## The other six

One build with [their switches](../experiments/cpu-switches) ran each variant three times in turn, with thin LTO, while the machine's load swung from 13 to 120. No answer was wrong.

```sh
OFF=window forewarn bench --workload mix --size 300MB --wallets 100000 --cache 100MB --nodes 5 --budget --rate 10000 --warm-up 3 --seconds 4 --then mix:30000
```

| Offered 30,000 a second, without | Thousands of receipts a second | Mean ms from sealed to shown | Checks without hints, % | A follower's µs in hinters | In stand-ins |
|---|---|---|---|---|---|
| Nothing | 28, 22, 17 | 8, 76, 37 | 3, 44, 44 | 16, 13, 14 | 0.5, 6.6, 7.4 |
| Short blocks | 28, 24, 24 | 13, 74, 40 | 11, 36, 46 | 17, 14, 13 | 3.0, 4.8, 6.6 |
| The costly checks' priority | 29, 29, 7 | 13, 7, 95 | 15, 0, 69 | 16, 16, 20 | 3.2, under 0.5, 7.3 |
| Short time slices | 20, 29, 18 | 80, 19, 85 | 31, 6, 33 | 17, 15, 17 | 6.2, 1.2, 7.1 |
| The longer window | 27, 14, 10 | 47, 123, 81 | 38, **91, 102** | 14, 22, 22 | 5.4, 5.9, 6.8 |
| The stand-in's early stop | 30, 18, 18 | 28, 113, 58 | 24, 29, 25 | 14, 20, 16 | 4.0, 6.2, 6.9 |
| Skipping the hint for what is in a block | 30, 30, 9 | 15, 13, 92 | 19, 12, 33 | 14, 16, 18 | 3.4, 3.3, 7.5 |

Only the window stands out: in a deep overload, nearly every check lost its hint's values without it. **The other five are not shown.** Other work decided these runs, so they still need a quiet machine.
