# Programs

**The problem.** A `checkout` took 34 µs of the one executor thread. Workers rehearsed each transaction under revm, but a
rehearsal fell as soon as any value that it had read changed, and every realistic payment updates a total that all the others
update too. Finding keys took the EVM as well, or recipes that guessed.

**The decision.** Trace a kind of call once, and keep what it computes as a guarded straight-line path.
[docs/programs.md](../docs/programs.md) describes the result.

## Options

All times are µs a transaction on one thread of a busy machine, where revm itself varied by two times. Each is given beside
revm's time in the same run.

### Trace once, or trace every transaction

The rival, in [experiments/programs](../experiments/programs), runs each transaction under revm on a worker, and logs the
operations that depend on storage. The executor redoes those that have changed, or runs revm if a guard fails. It follows just
enough for the workloads, and its results are checked against revm's.

| Workload | Programs: revm | Worker | Executor | Rival: revm | Worker | Executor | Redone without revm |
|---|---|---|---|---|---|---|---|
| `transfer` | 3.2 | 1.0 | 0.65 | 3.1 | 4.5 | 0.25 | 100% |
| `pay` | 14.1 | 3.3 | 1.4 | 10.7 | 18.0 | 1.7 | 100% |
| `heavy` | 23.1 | 7.3 | 2.1 | 22.4 | 34.6 | 2.0 | 100% |
| `checkout` | 36.7 | 9.9 | 2.6 | 34.0 | 51.6 | 6.3 | 97% |
| `banks` | 18.5 | 5.3 | 1.9 | 15.7 | 21.9 | 2.4 | 100% |
| `bulk` | 5.1 | 1.7 | 1.0 | 15.5 | 26.8 | 2.9 | 100% |
| `hot` | 6.5 | 1.6 | 2.8 | 6.2 | 9.5 | 6.9 | 11% |
| `auction` | 16.1 | 3.9 | 4.4 | 24.5 | 33.2 | 28.8 | 2% |

The rival costs a worker 1.5 times revm, and programs 0.3 times. It cannot follow a hot value into a key, so `auction` is serial,
and it gives no keys before they are read. It wins on the executor for the smallest calls, and it covers `bulk`'s long lists, which
are in its figures and not in the programs'. It needs no library, so users could not flood it. Programs won on total CPU, which
is what limits the leader.

### Redo what has changed, or run the whole path again

The first engine (ead0b1e, which needs `trace/rewrite.rs` from 8dc6de5 to build) kept every register in the run, with a count of
unknown operands for each operation, and propagated changes. On the separate machines a run was cold at every level, and its
12 kB cost more than its arithmetic. The second keeps only values and digests, about 5.5 kB, and computes the rest again in the
thread's own memory. For a `checkout`, as shares of revm's time, with the median of three alternating runs:

| | Instructions: worker | Executor | Time: worker | Executor | With caches emptied: worker | Executor |
|---|---|---|---|---|---|---|
| Propagate changes, with prefetching added | 104,000 | 14,000 | 0.39 | 0.061 | 0.54 | 0.106 |
| Run it again | 105,000 | 28,000 | 0.26 | 0.083 | 0.34 | 0.112 |

The executor does twice the instructions, and takes no longer once the run is cold. The second engine is also simpler to trust:
a result is one evaluation of the path, and nothing but digests carries over.

The aims were 2 µs on the executor and 8 in all. The quietest run gave 2.0 and 8.7, with revm at 24, and the usual one 2.6 and 12.5.
A worker makes five passes for four levels, and by the instruction counts about half of these `checkout`s change paths once, where the budget has or has not
drained. Skipping what earlier passes have checked is reasoned to save a fifth, and was not built.

### Smaller choices

| Choice | Why |
|---|---|
| Addresses stay symbolic, and only code hashes are fixed | Wallets and tokens share programs. It costs `checkout` a fourth level, since the directory's address must be read |
| Aliasing is checked on the actual keys | It assumes nothing of Keccak, and costs nothing while each key is new |
| Gas is a list of events, not a guard | A slot that goes from zero, an access list or another gas limit would each have made a path |
| The tree is only a hash of the outcomes so far | There is no shared graph to grow or to collect, and dropping a path is dropping it |
| Tracing is paid for by uncovered calls, not by time | It needs no clock. With one account for the node, `bulk`'s lists would have used it all, so each function has one too |

## The cliff: joined branches and long paths

**The problem.** A path had a guard for each branch, and covered a whole call or nothing. Programs covered 3% of `ticks` and 40% of `bundles`.
Times are µs on one thread of a machine with a load of 10 to 60, so only those from one run compare.

| Change | Gain by itself |
|---|---|
| Join the branches that have gone both ways (`trace/joins.rs`, `habits.rs`) | `ticks`: 95% covered, with 11 on the executor where revm takes 120 |
| New habits only when forks are at such branches, with patience that doubles, and a budget that use refills | 97% with the start, and about 99.5% later |
| From the second change of habits on, join every short branch. A family may have 1,024 paths | Swaps through two pools, which were not tuned for: 12% to 99.4%, with 24 against revm's 230. `ticks` 99.8%, with a third of the traces |
| Limits eight times as large | `bundles`: about 80% of bundles |
| A length's own account pays only for traces that add no path | 93% after 35,000 bundles, with 900 paths. The 5.4% that create an account cannot be covered |
| Settle what depends only on the transaction | Four fifths of a bundle's operations leave the executor. `checkout`, as shares of revm's time in two runs each: the executor 0.065 to 0.056, the worker 0.22 to 0.20. `auction` and `transfer` did not change beyond noise |
| A thread for tracing | Reasoned: a bundle's trace takes about 10 ms, and a thousand are needed |
| A shorter probation for long paths | Reasoned: eight comparisons of 1 ms for each of 1,400 paths were 11 s of the executor. Such a path now has two to seven |

On four nodes of that machine, at 15,000 operations a second after 20 s, one run each. CPU is µs for a bundle of 5.5:

| Programs | Executor | Leader | Each follower | p50, p99 | Peak memory |
|---|---|---|---|---|---|
| Off, with [stretches](stretches.md) | 276 | 906 | 1,200 | 25, 46 ms | 667 MiB |
| On | 127 | 944 | 833 | 24, 70 ms | 876 MiB |

So programs halve the serial work, but cost tail and memory. 5.3% of hints were late, which matches the bundles that create an account. The likely cause is that
they share a function's cost with covered ones, so the leader waits for their hints only as long as for those. The library explains only part of the memory.

### What lost

| Option | Why |
|---|---|
| Join every branch from the start | With habits that change at once, a `checkout` took 0.23 and 0.065 of revm's time, against 0.20 and 0.059. So a program with under a dozen forks keeps its guards |
| New habits whenever a third of the paths have gone a new way | `ticks` was traced anew 12 times in 120 batches, ran out of budget, and stayed at 95% |
| A trace of each transaction on a worker | Not built again. The rival above costs 1.5 times revm, or over four cores for 20,000 operations a second, and cannot follow a hot price through a branch |
| Paths for a frame or a loop's turn | Not built. Offsets in memory and data differ in each turn, so most of the folding would be lost, and stretches already serve what is left. It is the way to cover batches with more than two kinds, whose orders are too many |
| `CREATE` and `CREATE2` | Not built. Each place of a creation in each bundle would need its own paths |

A wrong guess: joining only what has gone both ways seemed enough, until prices that drift set bits of a tick that no trace had seen.

### Tests

The argument is in [docs/programs.md](../docs/programs.md#why-results-are-exact). Of 480,000 random calls to contracts full of branches, 264,000 were
the result of a path with a join, and all equalled revm's. Of 17 planted bugs, three survived at first: a stack that overflows in an arm, a bad jump in
one, and a late read that is unknown. Each now has a test that catches it. The review below is older than this work, which has
[one of its own](short-cuts-review.md).

## Why a result is exact

The claim: if `conclude` returns `Exact`, that is what `Machine::execute` returns on the same view. Files are in
`crates/evm/src/program`.

1. **Nodes are pure.** Each is a total function of the transaction, the block, and the state before the transaction. A read always
   means that earlier state. What the call has written exists only in the tracer (`trace/places.rs`).
2. **A conclusion is one fresh evaluation** (`run/pass.rs`). Every key is computed again, and the view is asked about it in this
   call. All that is taken from the worker is a supplied value, if the view says that it is unchanged, and a digest, if its whole
   input is equal (`run/memo.rs`). So nothing that a worker guessed can matter.
3. **The tree does not matter.** Trails only choose a path to try. `Exact` needs every guard of that path to hold and every read to
   be known. The only thing assumed without a guard is the shape, which is the key of the look-up, and the chain's constants.
4. **If the guards hold, revm takes the same steps.** By induction on instructions, each word on its stacks and in its memory and
   storage equals the tracer's node for it (`trace/instructions.rs`):
   - The code is the same, because the hash of every code that is run or looked at is fixed, the sender's included. Nothing that is
     covered changes code, so a hash also fixes a delegation. An address that might be a precompile is fixed, and any other is guarded not to be.
   - Control is the same, because every condition is guarded and every target fixed.
   - Memory has the same layout, because every length, and every offset that matters, is fixed. So are the lengths of call data and
     return data. A signature check has a guard on whether it answers.
   - Two accesses are to one place exactly when they were in the trace. For accounts and slots each read's first equal key is checked
     (`compare_keys`), and transient slots have a guard for each pair. So the same writes are seen, and the same places are warm.
   - A payment within a call has guards on whether it can be afforded, and that it does not overflow. A revert restores words,
     warmth, logs and refunds.
   - Every halt but running out of gas (the stack, a bad jump, a write in a static call, return data out of range) depends only on
     what is now fixed, and no frame halted in the trace.
5. **Rewrites are sound under the guards before them** (`trace/rewrite.rs`, `trace/graph.rs`). They use only bits that a node can or
   must have, and equalities and bounds from guards, never its value in the trace. Those guards are in the path, so all hold.
6. **Gas is exact** (`gas.rs`). Given 4, an instruction's cost is what revm charged in the trace, except for a cold access (the access
   list), a store (its three words), paying an empty account, and the gas that a call hands over. Those are events, evaluated in order with
   the true gas limit. The exponent of `EXP` is fixed. Between a call and a return gas only falls, so a frame has run out exactly if
   it is negative at one of those, at the end, or is within the stipend at a store. Then there is no result. `GAS` is a node like any other.
7. **The transaction is valid.** `start` needs `precheck` to pass, `conclude` checks the nonce and the balance, and the sender's code is
   one with which revm accepted the traced call. Refunds, the floor of EIP-7623 and fees are in `finish`.
8. **Writes are the same.** They are the places whose last word differs from their first, sorted by key. revm would also remove a
   stored empty account that was touched, so a run that reads one is left to it.

It rests on revm charging as the EIPs say, on code matching its hash, on nobody finding a key whose address is zero, and on
`forewarn-signatures` agreeing with the `ecrecover` precompile for signatures with a low `s`. The tracer also checks itself: the top of
its stack against revm's before every instruction, and the price of each access.

## Tests

| Test | Size | Result |
|---|---|---|
| Random contracts, with inputs and state that drift between the worker and several conclusions, and bisection for the least gas | 30,000 seeds: 3.9 million runs, of which 1.9 million were a program's | All equal to revm's |
| The public state tests, each learned and then mutated | 1,916 of 11,211 cases get a path. Most of the rest halt, create, or use other precompiles or much memory. 107,000 results | All equal |
| The same generator under libFuzzer | 331,000 inputs, in 23 minutes on each of three cores | No failure |
| Planted bugs (`experiments/programs/plant.py`) | 36 bugs | Random contracts catch 35, and the state tests 20. The last, an empty stored account, has a test of its own |

The first generator let two of 35 bugs survive: a computed jump that was not fixed, and a bound taken from a traced value. It
had made no such code. No test has yet found a wrong result in the real code.

## What went wrong

- Only a coinbase whose balance would overflow differed from revm, which drops the tip, and the path declined to give a result.
- The first limits bounded sizes, not time. A chain of subtractions overflowed the tracer's stack, chains of equal nodes made a trace
  take a second, powers counted as one operation, and a precompile that was not covered ran before the trace refused it. A review found these.
  A pass now has one allowance of work for all its paths.
- A benchmark with hot caches made the first engine look good enough.

## Review

A model that wrote none of this code reviewed it, as of 833bcb7. No person has. It read all of `crates/evm/src/program` before the
argument above was written, and then checked the argument against what it had found.

**Verdict.** The argument holds, and no wrong result was found. Five ways for a contract to crash or stall a node were found, and are fixed.

| Found | Before | After | Fixed in |
|---|---|---|---|
| 12,000 subtractions and a comparison overflow the tracer's stack. The call costs 125,000 gas | The process aborts | A trace of 3 ms | abd8e8b |
| Long chains of `ISZERO`, or of nodes that are shown equal | Traces of 167 and 925 ms | 7 and 6 ms | abd8e8b |
| Memory made of one-byte pieces that come to zero is not counted | A trace of 42 ms | 8 ms | 833bcb7 |
| A cheap call tries many paths, and does each one's powers or signature checks before the guard that fails | 48 ms in `conclude`, where revm takes 0.02 | 0.15 ms, with the powers cut from 220 to 40 so that paths are still kept | abd8e8b, 833bcb7 |
| A trace runs a precompile that is not covered, on a balance that differs from the timed run's | No limit (by reading) | Refused before it runs | 833bcb7 |

Each time is from one run on a busy machine. A hostile trace still takes about 10 ms, and the executor traces too. Only the
budget for tracing limits how often.

**Checked by reading**, beside revm 43's instructions for calls, accounts and storage, its call frames, and its steps before and after execution:

- Gas: 63/64, the stipend, the sentry, refunds across reverts, the floor, memory, and warmth under aliasing, reverts and access lists.
- Empty accounts, balances that overflow, a sender, callee and coinbase that are the same, delegation, precompiles and static calls.
- Every rewrite and bound, the order of sections, the check of equal keys, the memo, and each index and narrowing cast that a contract can reach.
- That the leader's view calls a value unchanged only while it remembers every later write.

**Checked by tests**, in `crates/conformance/tests/programs/hostile.rs`. All results equalled revm's. Of nine planted bugs these
caught seven, and two tests were added that catch the others.

- 108 sequences of stores across a frame that may revert, and payments to ten kinds of account, at each gas limit near the least, with four access lists.
- 400 cases of two payments, with each case's path tried on all the others.
- Signatures whose key is the point at infinity, or needs a doubling.
- 150,000 contracts of dense arithmetic between guards, with 60 inputs each. The suite runs 1,500.
- Separately, 100,000 payments each of `safe` and `remit`, which were written without sight of this code. After the first 5,000,
  programs covered 99.99% and 98.3%.

**Not checked:** revm itself, and its journal beyond transfers; the arithmetic inside `forewarn-signatures` and `forewarn-keccak`; races between
threads in the library; lanes and witnesses. The new tests use Osaka's rules only, and no hostile contract was sent to a running cluster.
