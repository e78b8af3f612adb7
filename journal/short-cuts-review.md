# A review of the short cuts

A model that wrote none of the code reviewed what gives a result without plain revm and is new in 0.3.0: [joined branches and settled
sections](../docs/programs.md#why-results-are-exact), [stretches and digests](stretches.md), witnesses of cached keys, and
[the retirement of a wrong program](wrong-program.md). No person has.

**Verdict.** The arguments hold, and no wrong result was found. The faults were all in what is meant to notice a wrong result and to stop it.

## Fixed

| Found | How it is known | Fix |
|---|---|---|
| **A retirement did not stop the bug.** The program's calls went to the quick machine, which has the same `word.rs`, `parse_signed`, batched recovery and batched Keccak. A wrong `SIGNEXTEND` would have gone on making wrong blocks, past the last one that the followers check. A wrong stretch came back after each `clear-halt`, and for a creation or a long call the audit retired nothing | Read. `tests/programs/retired.rs` plants such a bug in the real leader | Every transaction has a program's name. The executor gives those with a retired shape to plain revm, and counts quick results among the blocks in doubt |
| **A change of leader could retire a sound program**, for good and with an alarm. The old executor finishes its turn while the new leader's blocks are applied. The comparison asks for each value again, so revm could see a newer one than the program had | Only reasoned. It needs a sampled call with an old pack, and a block applied between its two reads | The executor gets no value once its term has ended |
| The search for joins counted towards a path's length, so a short call with many joins had as few as two comparisons on probation, instead of eight | `tests/programs/joins.rs` | Only the steps that revm repeats count |
| The audit and `replay` recovered EIP-7702 authorities with the leader's batched arithmetic, and would have repeated a fault in it | Read | They use libsecp256k1 alone |

Sending every uncovered call to plain revm after any retirement would be safer still. It was rejected for the reason that retiring every program was:
one odd contract would slow the others for good.

**A wrong guess.** The public state tests once failed to finish with no bug planted, which looked like a mismatch. All 11,202 cases pass. Each case made new
readers, and the kernel waits out a grace period to destroy a reader's queue of asynchronous reads. On a machine with a load of 80 on 32 cores the suite took 862 s,
for 327 s of CPU. Sharing one disk among the tests did not help. With queues kept for the next reader it took 78 s. Each figure is one run.

## Checked by reading

Beside revm 43's step loop, its call frames, `load_account_delegated` and its precompile provider:

| Part | What was followed |
|---|---|
| Stretches | The hash that names a frame's code is the delegate's under EIP-7702, so a delegate that is deployed later gets new stretches. No host call comes before its gas. Sums of prices fit 16 bits, and places cannot run out within a stretch. A machine forgets only between frames' runs. An outcome has no halt reason, so two halts are alike |
| Guesses | A view has guessed exactly when it has missed a key, and the executor takes no result from such an attempt |
| Digests | A recalled precompile with too little gas halts as revm's does. Failures are not kept. Prices are the chain's fork's. A hint's gas is capped by its tier |
| Joins | Overlapping stores of the two arms, memory that grows alike, assumptions inside nested and short joins, branches that earlier guards decide, and the gas of arms before a store, a call or `GAS` |
| Settled sections | No read is placed before the block's time. `GAS` waits for the operands of every event before it. A pass that runs out of work cannot settle a digest that it did not compute, since no digest is in the last settled section |
| Long paths | Each index of 16 bits against the limit that bounds it |
| Witnesses of cached keys | Such a look-up is a false miss, which the cache already allowed. The store is written before the cache, and a write voids the lease, so the fill cannot be stale. Only followers do it, and a draft's progress feeds only a hint |
| Retirement | The merge of records, the last block in doubt across a restart or a late hearing, and the sweep through a halt |

## Checked by planted bugs

The review added tests for arms of any instructions, for each opcode at both ends of the stack, for a machine that forgets in the middle of a call, for
hostile inputs in hints, and for the state tests on a quick machine under each fork. They take about 25 s of CPU. Then 43 bugs were planted, one at a time.

| Planted in | Bugs | Caught | Missed at first | Cannot change a result |
|---|---|---|---|---|
| Stretches | 13 | 10 | 3 | |
| Digests | 6 | 4 | | 2 |
| Joins | 15 | 13 | 2 | |
| Settled sections and long paths | 6 | 5 | | 1 |
| `SIGNEXTEND` at byte 30, a fee that overflows, a hash reused by its first eight words | 3 | 3 | | |

The five that were missed: a computed jump that ignores the high bits of its target, in two ways; the same for a constant in an arm; an arm that takes the
transaction's length of data for its frame's; and constants that overflow their places. Each now has a test, and is in `experiments/programs/plant.py`.

The three harmless ones gave the batched recovery a high `s` or an input with bytes to spare, which it handles as `ecrecover` does, and settled a pass that had run out of work.

Seeds that the suite does not use (`FOREWARN_SEEDS=100000..`) found no difference from revm:

| Generator | Seeds | Compared |
|---|---|---|
| Arms of any instructions | 60,000 | 3.9 million calls, 1.9 million of them on a path with a join |
| Any code, on a quick machine | 150,000 | 3.6 million calls |
| Hostile inputs in hints | 20,000 | 240,000 calls |
| Random contracts | 15,000 | 2.0 million calls, 0.9 million of them a program's |
| Register machines, with and without joins | 4,000 of each | 2.4 million calls |
| The real leader under strain | 2,000 | 735,000 transactions in blocks |

## Calls that a preparer runs

A second model reviewed [this later short cut](../docs/stretches.md#on-a-preparer), and found no wrong result.

**Why it is exact.** A result is a function of the transaction, the block and the values read. The preparer guesses nothing: a key outside its pack, cold code,
`NUMBER` or `BLOCKHASH` ends the run, and a time that was read must be the block's. Each read is recorded, the sender's and each authority's account and absent
code included. Only present code is left out, which never changes. Every value is committed and as new as the job's pin. If the executor still remembers all
later writes, a key that is not among them is unchanged; if not, it runs the call itself. A read of a plan voids the check. The coinbase's payment is moved only if
it is above zero and nothing else loaded that account. Nonces and rivals are checked first, a dropped pack takes its rehearsal with it, and a deposed leader's block never commits.

| Found | Fix |
|---|---|
| **A retirement gave no way out.** A retired kind of call still took the preparer's result, and its block was not put in doubt | The executor asks the same question as for a quick machine |
| **Memory.** A short call can log about a megabyte, and a thousand or more are prepared before any is counted. This was reasoned, not measured | A rehearsal may take 16 KiB and three times its pack |
| **Honest followers lost their allowance.** Plain revm recalls no digest, so each hinted precompile counted as waste: six keys for a signature | They count as used, up to the gas that the call paid. So a hostile follower can have 20,000 gas of needless precompiles computed for each call that pays as much |
| A hinted call that stood taught no cost | It does. The preparer's time counts once, not three times |
| The state tests had all but left the executor's own machine: 28,000 of 33,633 verdicts were a preparer's | Each case runs both ways |

A client can still grind hashes, so that each of its calls is rehearsed in vain for about 0.4 ms, which is what a scout's pass may take. It can also make a function's rehearsals fall, which leaves that function to the executor.

Preparers ran 3% of the transactions of the leader under strain, and 2% in the simulation's plain storms (0.5% in those with forced starts). A new variant without programs reaches 15%. It, the plain storms and the state tests assert a least share.

| Planted bug | The leader under strain | Its new variant | Otherwise |
|---|---|---|---|
| An old pack is trusted; the time, absent code, the sender's account or the last slot is not checked | Caught all five | Caught all five | |
| A payment is moved although the call read the coinbase | Missed | Caught | Also a new case in `execution.rs` |
| A planned value passes for a real one | Missed | Missed | A new case in `execution.rs` |
| A payment of zero is moved | Missed | Missed | A new test in `registers.rs` |

The ring of writes, passes that resume, jobs that join a lane untried and the rule for which code is translated were only read. No fault was found.

## Not checked

revm itself; the arithmetic inside `forewarn-signatures` and `forewarn-keccak`, beyond comparing results; and `restore --to-block`, beyond running its test.
