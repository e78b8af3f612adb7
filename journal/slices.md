# Slices

**The problem.** The executor's one thread took 8.6 µs for a `checkout`, and 4.3 of them were its pass over the program's path. Most of that pass found what the worker had found:
it built 26 keys, compared the inputs of 15 hashes, and read 5 kB that another core had written. A prototype that ran only the reachable part took 2.2 µs where execution took 5.9.
But it had no access lists, and so no deadlines, and 28% of `mix` left it, because a hot counter picked a key or a key that was only read had changed.

**The decision.** Cut a slice from each path, and cut it again more loosely where runs keep leaving it. [docs/programs.md](../docs/programs.md#slices) describes the result, and argues that it is exact.

## Results

The rig is the example `turns` of `forewarn-conformance`. Builds had no LTO, and the old pass ran under the same rig. All three columns include the view, fetching ahead, exits and the comparisons with revm.
*Made up* is what the leader does now, and *taped* leaves the writes and logs to another thread.

| Instructions for a turn | The old pass | Made up | Taped | On its slice, with workers 2 batches of 256 behind | 16 behind |
|---|---|---|---|---|---|
| `checkout` | 26,900 | 19,100 | 15,300 | 98.5% | 95-98% |
| `pay` | 10,400 | 8,500 | 6,400 | 100% | 100% |
| `transfer` | 5,100 | 4,700 | 3,500 | 100% | 100% |
| `bulk` | 8,900 | 7,400 | 5,700 | 98%, and revm has the rest | 99% |
| `banks` | 23,400 | 21,800 | 20,300 | 67% | 50% |
| `auction` | 27,200 | 25,700 | 23,300 | 90% | 90% |
| `hot` | 19,600 | 18,900 | 17,100 | 100% | 100% |
| `mix` | 16,900 | 14,000 | 11,800 | 97% | 87% |

Instructions are Callgrind's, over 4,352 turns, 2 batches behind. In other runs `vesting` stayed 99.7% with 300 wallets, `safe` 99.9%, `remit` 98% and `ticks` 79%, and `bundles` 99.6% of what programs covered.
A deadline on every `checkout` changed no share. Short runs of `vesting` and `bundles` showed no gain in cost: their hundreds of paths were probably still on probation.

| Nanoseconds, in three alternating runs | The old pass | Made up | Taped |
|---|---|---|---|
| `checkout` | 3,970; 3,620; 2,660 | 3,500; 3,450; 3,560 | 2,260; 2,540; 1,820 |
| `pay` | 1,960; 2,140; 1,330 | 1,780; 1,360; 1,060 | 1,560; 850; 680 |
| `auction` | 5,740; 3,870; 4,420 | 3,340; 3,430; 4,450 | 4,070; 4,190; 3,810 |
| `banks` | 5,390; 3,130; 5,820 | 4,690; 4,480; 4,710 | 3,700; 5,530; 4,260 |
| `mix` | 4,070; 3,090; 4,190 | 4,320; 2,310; 3,700 | 4,120; 3,820; 3,150 |

The machine's 32 cores had a load of 50 or more, so only the taped `checkout` is clear of the noise. Both tables are from just before `StateView::newer`.

**In the real leader** (`leader_alone`, 70,000 `checkout`s, four alternating runs), the executor's samples in programs and in copying were 0.62, 0.68, 0.73 and 0.72 of its samples in the leader's own code. They are now 0.56, 0.56, 0.57 and 0.53.
That is a fifth less, or about 0.8 µs. The thread's whole time, 9.7-13.1 µs before and 8.2-13.4 after, does not show it.

**So this misses the prototype's 2.7 times.** What stands in the way:

- The leader does not use the tape yet, and the prototype's figure also had its own ring, in place of recording writes and fetching jobs.
- A turn still reads about 3.5 kB of another core's memory, by a count of its fields, and the prototype's about 1.4. Most is the 136 bytes of each written key and value.
- `auction` and `hot` stay on their slices, but must compute their hashes at the turn, which no slice can spare.
- Nearly all exits are by guards: the call takes another path, as when a bank closes a hold that the worker could not see yet. The rig closes holds sooner than the benchmark does.

## Options

| Choice | What lost, and why |
|---|---|
| A slice learns what to loosen | Putting in all that a moving word can reach needs no learning. But a packed slot that is written and also names a key would then bring in most of the path, with its hashes. Two fixed slices, tight and whole, would send a path to the whole one for a single rate that changes. Both are reasoned |
| What follows a pin is still | The prototype went on computing from a pinned word. It has been shown equal to the worker's, so there is no need |
| What follows a loosened pin is never pinned | Otherwise a chain of keys would need one round of exits for each link |
| A loose slice is tight again after 262,144 calm turns | Midnight fails every kit under way, and would leave a hash in `checkout`'s slice for good. After 4,096, a key that each second picks would be forgotten between seconds, at a cost of thousands of exits each time. Exits by guards first counted against calm, so `checkout` would never have gone back |
| Keys stay whole | The prototype named them by 128-bit prints, so that a written key took one cache line, not three. A result would then rest on a secret and a hash that is not cryptographic, and the ring is shared with revm and lanes, which have keys |
| A worker prices cold accesses, with the access list | Keeping them as events needs every key's words in the kit. A second slice for calls with lists doubles the cuts. A kit has four bytes for each event that is left, and a deadline costs the executor nothing |
| A kit is part of its run, and uses the run's keys and digests | A copy costs the worker as much again. An exit also needs them, and must not ask the view twice: the leader counts its misses |
| The pass stays, for exits | It is the workers' pass, so it could not be deleted, and a guard that fails needs its search of the tree. Packing a kit after it, only to get the result from a slice, would do everything twice. So both end in one function, `Tape::record`, and share `Sheet` |
| No kit for a second path | It would keep the tenth of `auction` that reverts. The half of `banks` that closes a hold which the worker could not see has no values to pack. Not built |
| Workers pack only while their node's executor is at work | Followers share the code, and would pay for kits that nobody uses. Partners will need to be told instead |

### What failed

- **Moving rare operations out of the interpreter's loop,** to keep its state in registers: 3,950 instructions for a `checkout` against 3,390. An operation for a mask without a shift, and moves for shifts by whole limbs, gave 2,970.
  Pricing a store in a function of its own took the meter from 2,360 to 2,210.
- **I took instructions for the cost.** In the real leader the first slices were no faster than the pass. 58% of the samples in a slice's function were one load: the view looked at each supplied value to see whether it was code, and so missed on all 26.
  Fetching all of them ahead had not prevented that. Now only written keys are fetched, and `StateView::newer` asks about a watched key without its value.
- **A guessed nonce.** A worker may [add to a nonce](../crates/evm/src/program/run/nonces.rs) that a signature covers. On a path that only reads that slot, the kit's words would have come from the guess, while the watch saw no change. It was found by reading, before any run. Such a run gets no kit.

## How the leader is to use it

Today it calls `Runner::conclude`, which runs the slice and then makes up the writes and logs at once. That allocates, and writes about 3 kB of cold memory. To move it to the sealers:

1. Keep one `Tape` for the open block, and hand it over with the cut. Sealers give it back cleared, so it stops growing.
2. Call `Runner::take_turn(run, view, env, transaction, &mut tape)`. `Turn::Concluded` is handled as now: it is an exit, a comparison with revm, `Blocked` or `Left`.
3. For `Turn::Taped(entry)`, first look at the view's trace. If it is not real, take the planned writes from `tape.writes(&entry, run)`, and drop the entry. An entry that is dropped only wastes its room.
4. Otherwise put `tape.writes(&entry, run)` into the ring. They are in the order of their keys, each with its `KeyHash`. `entry.gas_used()` and `run.output_bytes()` give the block's gas and size.
5. Send the entry **and the run** to the sealer, which calls `tape.executed(&entry, &run)` on any thread and frees the run. The run may take no other turn before that. Its kit keeps the slice alive, even if the path is dropped.
6. The view should look at a key only where the ring or a plan has its hash. Call `Run::prefetch` one job ahead, after the run itself has come.

`Changes::push` takes a list of writes, and merges each key's writes in a block. That is the other half of the work: it should take the iterator, or move to the sealer too.

**Unordered payments.** `Call::next_nonce` is the only place where a turn checks or raises the nonce. The tracer also takes the sender not to be empty, because its nonce has been raised (`emptiness` in `trace/places.rs`), so such calls need a `Shape` of their own.
The slot that records an id has a still key and is written, so it needs nothing new in a slice.

**Partners.** A `Slice` is plain data, and `Slice::check` bounds its indexes and its work. `Kit::fits` does that for a kit, with the run's keys. The leader derives the `Call` from the transaction itself. What is missing:

- The wire format, and a run that is built from it.
- An entry to `Sliced::run` that needs no path. `Run::take_turn` uses the path to count exits, for `Blocked` and for the pass. With a partner's kit each of those is instead a job to prepare again.
- `KeyHash` is secret to a process, so a watched key must travel whole, or under a print that both ends know.
- A forged slice can read what an earlier turn left in the registers. That is as false as any other word in it, but a test of repeatability would notice.

## Tests

Every test of programs now goes through slices. `wear.rs` in `forewarn-conformance` adds one call again and again while its keys change, since a call that is met once never loosens a slice. The fuzz target `programs` has it too, but has not been run under libFuzzer since.

| Test | Size | Result |
|---|---|---|
| Random contracts | 946,000 runs, of which 500,000 were a slice's | All equal to revm's |
| Register machines | 310,000 on slices, of which 31,000 picked a key | All equal |
| The public state tests, mutated | 1,993 cases get a path, and 301,000 results were a slice's. All 11,202 also pass on the real leader | All equal |
| Slices and kits with one or two numbers forged | 50,000 | None that passed its checks panicked |
| Planted bugs, named `slice:` in `experiments/programs/plant.py` | 23, in one build with a switch | All caught. Two needed more than the first 150 seeds: unsorted writes, and a guard whose second word moves. Each now has a small test too |

The older planted bugs were moved with their code, and not run again. No second model has reviewed the argument.
