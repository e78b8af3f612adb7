# The executor's cost

## The problem

The executor is the one stage that cannot be spread over cores. It took 18 µs a `pay` payment in the first profile, which
caps the ledger at 55,000 a second, below the burst. revm itself was under half of that. A quarter was `State::resident`:
eleven look-ups, each a lock and two or three lines that another core had just written.

## Options

| Option | Result |
|---|---|
| Prefetch the cache's lines a candidate ahead | Not built. The addresses are behind the shard's lock, and that is itself the miss |
| Warmers pack the values that they saw, and the executor checks them against its own recent writes | Chosen (c583732). `resident` fell from 24% of the thread to nothing at moderate load |
| Warmers execute, and the executor only checks the values read | Put off at first, then built: see Rehearsals |
| A vector Keccak for the `KECCAK256` opcode | At most 1 µs; [dropped](follower-cost.md#tried-or-looked-at-and-dropped) |

A pack is a second place where a stale value could hide, so its rule is kept to one line: a pack taken after block N is used
only while the executor still holds every write after N, and those are looked at first. The executor's tests and the
simulation both run with packs that have gone stale.

## On an eight-core leader

Nine separate machines, `pay` offered at 60,000 a second, 1.6 GB of state, `io2`, receipts in each of ten seconds:

| | Receipts a second | Executor, µs a payment |
|---|---|---|
| Before (two runs) | 32,000-48,000 | About 18, and runnable but not running 28% of the time |
| After 8985c6a (one run) | 40,000-56,000 | About 15 |

That commit made four changes together, so their shares are from the profile, not from separate runs.

- The executor runs at a higher priority. Warmers that nap and wake kept landing on its core.
- Warmers stop when 384 warm jobs wait. With 2,048 waiting, packs were too old exactly when the executor was the limit,
  and `resident` was back at 11%.
- Recent writes went from a map of 150-byte entries to a ring with a 16-byte index: 15% of the thread to 7%.
- The executor keeps contracts' code itself.

What is left is Keccak (19%), revm's interpreter and journal (about 30%), and copies and allocation (13%).

## Rehearsals

I had rejected executing on the warmers because it adds a whole execution to total CPU, which I believed to bind first.
The first quiet run on one machine said otherwise: at 60,000 a second the executor was 90% busy and eleven cores were idle.

So while the executor has a backlog, a warmer runs each transaction on its packed values and records what it read. The
executor reads the same keys through its usual view, and takes the result if every value is equal. Otherwise it executes.
There is no new coherence rule: equal inputs to a pure function give equal outputs, and the audit and `replay` check that.

Two inputs are never equal, and needed care.

- The block number. `NUMBER` and `BLOCKHASH` abort a rehearsal. The timestamp is compared.
- The coinbase, which every transaction pays. My first idea was to rehearse with a secret stand-in address. It is wrong: the
  real coinbase is warm, and revm can fail a cold access for lack of gas without loading it, so nothing would notice. The
  machine instead notes whether the coinbase was loaded before the fee went in. If not, the fee moves to the current balance.

Nine nodes on one quiet 32-core machine, `pay` on 1 GB of state with a 1 GiB cache (so only 1.2-2.6 cold reads), 4 s
steps, one run each:

| Offered | Before (9a600cd) | With rehearsals (08ecd2e) |
|---|---|---|
| 65,000 | p99 69 ms | p99 49 ms |
| 75,000 | 2.5% refused | p99 54 ms |
| 85,000 | | p99 76 ms |
| 95,000 | | 0.9% refused |
| The executor's thread | 90% at 60,000 | 75% at 85,000 |
| The leader's CPU a payment at 65,000 | 95 µs | 103 µs |

Calls that write something hot would be executed twice for nothing, so each kind of call is scored, and rehearsed only while
half its rehearsals stand. `self` mode rehearses too, after speculating; reusing its speculation would save it one execution,
and was not built.

## A wrong guess

On a slower host (Zen 3, AVX2) the packs changed nothing. I blamed the two sealers and made them four. A per-thread
reading then showed sealers and executor both with time to spare: that host runs out of cores first.

## What is left in 0.5.0

Admission, lanes' attempts, comparisons, logs and the gathering of writes are still on this thread. These are shares of its samples in the leader alone, at 8f7b8193.
Each is one run on a crowded machine, where the executor was not full and its programs were young.

| | `checkout` | `mix` |
|---|---|---|
| Programs' passes | 22% | 16% |
| Building writes and logs | 10% | 7% |
| revm, comparisons included | 2% | 9% |
| Admission and hints | 15% | 9% |
| Batches for the preparers | 7% | 4% |
| Fetching the next jobs' memory | 8% | 9% |
| Including the result | 11% | 7% |
| Naps | 11% | 15% |

On nine machines, `mix` took 15.3 µs a payment over 2.2 million, with 0.45 attempts a payment that met a cold key or a plan. revm gave only 0.1% of the results. The profile is flat, and its top is code that touches what another core wrote.
So moving comparisons would gain little there, and admission is the largest part that could move. Neither was built.

**A parallel executor** was not tried. Whole attempts are 37% of `mix`'s thread, and 46% of a block's gas is one dependent chain. So on paper it saves at most a fifth, before the cost of more hand-overs between cores. `bundles` was not profiled.
