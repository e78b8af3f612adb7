# A ledger's life, drawn from a seed

`crates/node/src/archiving/story/` runs the real log, store, index, upkeep, `backup`, `verify` and `restore` on storage that errs and loses things, against a model. Its `mod.rs` lists what must hold after each step.

```sh
FOREWARN_STORY_SEEDS=0..1000 cargo test -p forewarn-node --lib story
```

CI runs 12 seeds. An earlier form with 16 took 75 s of CPU in all. A seed fixes the steps, but the index has threads.

## How it is made small

| Choice | Why |
|---|---|
| Three nodes share one ledger, and take turns with no clock | Consensus has its own simulation |
| Periods of 6 to 16 KiB | At the real least, 256 KiB, two thirds of the time went to hashing padding |
| A summary's pages are overstated | That alone gives it several shards |
| The scrub comes only when the story lets hours pass | At full size it takes months, and it would hide what waits for it |
| Four fixed openings | Chance alone did not find W18 in 80 seeds |

## What it found

About 2,700 stories were run while it grew, many with the same seeds. The last 289 passed on its present form. Three more ended when the crowded machine could give no thread.

Another 761 seeds, from 10000 on, then ran once each, on four builds as fixes came in. That makes 1,050, and not the thousands that were wanted. Three failed, for the last two bugs below, and pass with their fixes. Four ended when the machine had no contexts left for asynchronous reads, and passed once it had.

| Bug | Kind |
|---|---|
| [A backup without its heads got another cluster's chain](bugs/L26-salvage-takes-another-clusters-chain.md) | Wrong answer |
| [Thinning took two empty listings for no history](bugs/L27-thinning-trusts-empty-listings.md) | Loss |
| [Work that met damage waited for the scrub](bugs/H26-damage-waits-for-the-scrub.md) | Stall |
| [Cached seals outlived an accepted gap](bugs/H31-cached-seals-outlive-a-bridge.md) | Lasting errors |
| [An empty index and a new archive waited for each other](bugs/H26-index-and-archive-wait-for-each-other.md) | Stall |
| [A lost period hid a lost shard](bugs/H-lost-period-hides-a-lost-shard.md) | Lasting errors |
| [An unverified restore took a state past its log](bugs/L29-restore-takes-a-state-past-its-log.md) | A cluster that cannot run |

It also met these, [which stay](bugs/H-archive-leftovers.md). The story's operator deletes the object, or the story does not draw the case.

- A marker, a last copy of a head, or a kept checkpoint's object that can never be read keeps an alarm up.
- `verify` fails for a damaged shard that nobody keeps, or for damaged write sets that thinning has spared. The nodes repair neither.

Two more are fixed, and have tests of their own: [`verify` of a stopped, restored cluster](bugs/H-verify-of-a-stopped-heir-misses-merged-summaries.md), which the story still excuses, and [the older checkpoint's review](bugs/H-older-checkpoint-is-never-reviewed.md).

## Which old bugs it finds

Each fix was undone by hand in today's code. It was not run on 0.5.0, whose interfaces differ. Seeds were tried in order, and those marked \* before the openings were added.

| Undone | First seed that fails |
|---|---|
| W18: a shard's silence about keys is believed | 28, with a wrong balance. So CI's seeds miss it |
| W18: periods that shard 0 leaves out are not asked | **None of 40** |
| L24: no roll call | 8 \* |
| L24: trimming does not look | **None of 80** \*, since the roll call sees the same. With both undone, 14 |
| L26: one listing of the heads is believed | **None of 80** \* |
| L26: an error or one false 404 gives a checkpoint up | **None of 80** \* |
| L27: thinning spares no other history | 3 |
| L27: a restored cluster keeps its ancestor's marks | 9 \* |
| L27: a tail gives way to a period that lacks its blocks | **None of 40** |
| L28: a piece is stored unchecked | 5 \* |
| L28: `verify` reads no period's objects | 9 \* |
| L28: `backup` reads no old period | 7 \* |
| X11: a restore ignores the head's orders | 13 |

Those that it misses need one fault at one request. `backup_faults.rs` in `crates/archive/tests/archive/` tries each request in turn, and `omissions.rs` in the index each kind of shard.

## What it cannot reach

- L25, which is about real folders and mounts.
- L29: keys, settings, stray names and the choice of a history are the command's. It restores round damage, but demands only that the result is right. No part of L29 was undone.
- Nodes' own volumes, annexes, archives that are being left, forced starts, encryption, and a writer beside `verify` or `restore`.

`crates/archive/tests/archive/story.rs` came first, and stays. Its chain is made up, so it is the one with withdrawn blocks, and with a history that was given up under the cluster's own name.
