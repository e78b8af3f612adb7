# A floor under programs

## The problem

What no program covers runs under revm on the one executor. That took it 700-1,200 µs for an ERC-4337 bundle, and so 4,000 payments a second were the most.
A `checkout` without programs took 25 µs on an idle core, and 55-65 on a running leader. Programs can be widened, but some contract will always be outside them.

A profile of revm alone put the time in three places. Signature recovery was over half of a bundle. Keccak was a fifth of a `checkout`. Most of the rest was the step
loop, on instructions that compute nothing: `PUSH`, `DUP`, `SWAP`, `POP`, `JUMPDEST` and jumps to constants.

## Options

| Option | Verdict |
|---|---|
| Take a preparer's whole result if nothing that it read has changed | Reasoned. `checkout` shares a treasury, `bundles` a paymaster's deposit, `ticks` a price, and `bulk`'s lists their sender's balance. It would confirm almost none of the four. It stays for slow jobs |
| revmc, or Cranelift | Reasoned. One needs LLVM in the node, and both run generated machine code for hostile input, with compile times of milliseconds to seconds. After stretches the interpreter is a third of a `checkout`'s run and half of a swap's, which bounds what they could add |
| **Translate to operations on numbered words, inside revm's frames** | Built. Safe Rust, and revm keeps calls, the journal and all changing prices |
| A preparer runs the call, to leave its digests to the executor | Reasoned. It doubles the leader's runs, and recovers signatures one at a time |
| **The hint names the digests' inputs, and a preparer computes them side by side** | Built. A bundle's take 77 µs instead of 410, and a `checkout`'s 1.2 instead of 5.2 |

| µs on one thread | Plain revm | Stretches | And digests |
|---|---|---|---|
| `checkout` | 24.7 | 14.7 | 9.5 |
| `ticks` | 84 | 32 | 25 |
| `bundles` | 698 | 506 | 95 |

The time limit asked the kernel for the thread's CPU time every 25,000 gas. It now asks at most once in 0.1 ms, and counts wall time in between.

## Why a stretch is exact

The claim: from any state of a frame, running a stretch either reaches the state that revm reaches after the same instructions, with the same calls to the host in the same
order, or halts the frame where revm would also halt it. Two halts are the same to everything outside the frame: it loses all its gas, and its changes are undone.

1. **Translation sees only the code**, under its hash. No value that was seen at run time is assumed, and an exit that was not taken teaches the rest of the stretch nothing.
   Whether a branch is doomed to revert picks only which way is the exit.
2. **The stack.** Names stand for words. Words below the start are read from revm's stack, which is not changed until the exit. The least and the greatest height of every
   instruction are known, and a frame whose height would break either is left to revm.
3. **Arithmetic** is pure, so it may be worked out early, shared or left out if unused. A memory load is never left out, since it may pay for memory.
4. **Gas.** Constant prices are summed, and charged before each instruction that revm performs and at each exit. So those see exactly revm's gas. In between, a frame may be
   out of gas unnoticed, but can only compute and grow its memory, which is charged at once against gas that is no less than revm's. The next charge then fails.
5. **Jumps** to constants are checked against revm's table when translated, and others when they are made. Anything else unusual ends the stretch, and revm runs it.
6. **Guesses.** A run that has guessed a value ignores exits that can only revert. Such a run's result is never used, as before.

## Why a digest is exact

A digest is computed on this node, by the same library calls as revm's or by the batched ones that programs use, and is found by its function and its whole input.
A precompile's price and output depend on its input alone. Only successes are kept, with the price, so a call with too little gas fails as it would have. An input that
a hostile follower names is just another true entry.

What a follower can do is waste a preparer's time. Hashing is bounded by the hint's keys and the transaction's size. Precompiles are bounded by the gas that the hint
declares, which is charged to the follower's allowance, and earned back only if the executor uses them.

## The tests

The rig that tries programs now runs every transaction on a quick machine too, with the last transaction's inputs as its hint. A second generator writes code that no
compiler would: any opcode, jumps to anywhere, stacks near 0 and 1,024, and each call again with the gas that it used, one less, and up to 9,000 less. It catches nine planted bugs.

## On a running cluster

Five nodes and the generator on one quiet 32-vCPU machine, thin LTO, programs off, steps of 4 s, one run each. 71fc9d7 is before, and 935bb1e after, with other changes between.

| | Before: receipts a second | Executor's µs | After: receipts a second | p99, ms | Executor's µs |
|---|---|---|---|---|---|
| `checkout` at 20,000 | 11,209 | 89 | All | 57 | 42 |
| At 40,000 | 9,534 | 92 | 17,714 | | 53 |
| `ticks` at 20,000 | 7,946 | 126 | 18,381 | 324 | 54 |
| `bundles` at 20,000 | 4,618 | 1,103 | All | 188 | 269 |

So a real executor takes two to four times what one thread does alone. That gap has not been profiled.

## A code for each wallet

`vesting` was written after all this, and **was slower than under 0.2.0**, which carried 35,300 a second on the same nine machines. Each wallet has its own code, so no program and no stretch is used twice.
Single runs of 6 s with thin LTO, each on top of the last:

| Change | The executor's µs | Most, a second |
|---|---|---|
| Before | 30.6; 37 under a profiler | 30,100; 23,800 |
| [Spare objects](memory.md#the-last-freed-first), and a call's data and cold code fetched ahead | 25.8 | 34,900 or more |
| Only code that is in frequent use is translated | 21.4 | 39,700 |
| **A preparer runs the call, and the executor checks its reads** | 9-10 | 48,700 |

The last is the rehearsal that 0.1.0 had for every payment, and that [programs](programs.md) replaced because one hot total voids it. It is back only for calls without a program, and only for functions whose
rehearsals have mostly stood. It takes about 20 µs of a preparer, so the leader spends 4-9% more in all, and is then bound by its cores. It does nothing for `clearing`, whose every batch moves the same balances.

The preparer uses plain revm, so that the result needs no new argument. With stretches and digests it would be quicker on shared code. That was not built.
