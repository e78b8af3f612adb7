# The leader's CPU, again

## The problem

On nine machines the leader bound `checkout` at 64,000 a second, with 75 µs a payment. The goal was 50, with 6 on the executor.

11 of the 75 were the test's. The lead had moved after the generator chose its followers, so the leader served an eighth of the clients, without hints. That had [happened before](pipeline.md#up-to-the-burst), and the generator now looks again.

## How it was measured

By `leader_alone` ([how to run it](../docs/benchmark.md#the-leader-alone)), without LTO, on 8 vCPUs of a machine whose load was 100-400. The state was 1.2 GB and the cache 128 MiB. A run times 2-3 s.
One build's CPU moved by up to a third between runs, so builds ran in turn or side by side, and the applier, which these changes leave alone, shows the noise. The machine has no counters of instructions.
The rig has no links or log, which add about 8 µs, and no tunnel.

**The profile is flat.** Only the signatures' arithmetic and the lattice are over 3 µs. No line of the executor has 3% of its samples.

## What each change gained

`checkout` at 70,000 a second, in µs. Each row is on top of the last, and is the median of three runs in turn.

| Change | All threads | Preparers | Sealers | Executor | Applier |
|---|---|---|---|---|---|
| Before (061bb4b4) | 57.2 (52.3-58.9) | 25.2 | 10.7 | 9.8 | 5.5 |
| [An arena](leader-arena.md) (9e25c0ee) | 52.5 (51.3-55.5) | 22.9 | 10.1 | 8.7 | 5.3 |
| Preparers hash each key. The executor fetches a step at a time for 16 jobs or a message, and moves only pointers (a3257f07) | 50.8 (45.6-53.0) | 21.5 | 10.0 | 7.7 | 5.8 |
| A value that many calls share is read once in a warmer's turn (e75d4e89) | 47.2 (46.2-51.1) | 20.6 | 9.6 | 7.1 | 5.2 |

The last does not touch the executor, so part of its row is a quieter minute. The rest were each too small for such a table.

| Change | By itself |
|---|---|
| Keccak's lanes are loaded as vectors, and tries' branches are hashed in them (7ab56330) | A short hash takes 43-62 ns, where it took 51-73. Within the noise on the rig |
| Long inputs use the lanes too (835b3c8e) | 6 KB take 1.7-2.0 µs, where they took 13-24. The leader hashes each transaction three times, and a bundle is about that long |
| One term for each sender's key in a batch of signatures (f9a232b2) | Not timed. By count, a busy sender's signature needs one addition where it needed five |
| The sealer builds the write set and the trail (91e126a7) | The executor loses 0.8-1.0, and the sealers gain 0.6-0.8. I had expected the sealers to gain nothing, as a copy is saved |
| Runs of zeros are left out of forwards | 107 of a `checkout`'s 1,550 bytes. At the tunnel's 7 ns that is 0.75 µs, by arithmetic |
| A preparer takes up to 256, not 128 | 0.6 for `checkout` and 1.0 for `pay`, once each. Such batches form only above about 80,000 a second, and should add 1.6 ms there |
| Lists of values are freed unread | 2% of the sealers' samples. `drain(..).for_each(forget)` still loads each item's tag |

## Where it stands

As fast as the rig could go, twice each, in turn, at a load of 175-310. The newer build also has a cheaper applier, which is 1-3.5 µs of each gain.
The older rig kept fewer transactions under way, so its rates are left out.

| | All threads: 061bb4b4 | 402c1456 | Executor: 061bb4b4 | 402c1456 | Thousands a second |
|---|---|---|---|---|---|
| `checkout` | 75, 72 | 61, 58 | 12.7, 11.9 | 9.9, 8.9 | 84, 94 |
| `pay` | 41, 38 | 32, 32 | 7.0, 6.8 | 4.9, 4.7 | 156, 153 |
| `transfer` | 27, 27 | 21, 19 | 4.9, 5.1 | 3.7, 3.3 | 214, 224 |
| `mix`, while it learns its programs | 87, 73 | 68, 69 | 16.8, 14.2 | 12.0, 11.9 | 83, 83 |

At a load of 100, `checkout` once took 41 with 5.8 on the executor, and its best rate was 131,000. But the nine machines' threads take about what the busy figures show, **so the goal is probably missed**.

## A parallel executor

The rig weighs each block's longest chain of transactions that read what the one before wrote, by gas and without fees.

| | `checkout` | `bundles` | `mix` | `pay`, `transfer` |
|---|---|---|---|---|
| The chain's share of a block | 98% | 100% | 37-41% | Under 1% |

So it could gain only on `mix`, where execution is about half of the thread's time, and on the two that do not need it. It was not built.

`mix`'s executor, timed around each attempt. The timers took it to 12.9 µs.

| | µs for each transaction of the mix |
|---|---|
| Attempts that gave an ordinary result | 4.0 |
| Attempts on a lane's plan: 2.1 for each bid of `auction`, and some of `banks` | 2.2 |
| Long lists, at 350-700 each. Their paths were young, so most ran under revm or were compared with it | 1.7 |
| Early nonces, and joining lanes | 0.2 |
| Admission, fetching ahead and wake-ups | 4.8 |

## What failed

| Attempt | Result |
|---|---|
| Building for x86-64-v3 | 52.1 against 51.6 for `checkout`, 28.7 against 29.9 for `pay`, and 17.3 against 17.7 for `transfer`. Not worth a newer processor as a requirement |
| The line for the preparers as a B-tree | The executor took 4.9 against 4.6 for `pay`, and the same for `checkout`. `mix` took 10.9 against 11.8, together with two small changes that were kept |
| Not comparing a worker's keys again after a pause | Nothing |
| Fetching the trail's values ahead | Nothing |
| One hash alone in Keccak's lanes | The same as the library's assembly. At first it was three times slower: an idle lane's empty slice pointed nowhere, and a masked load from there is slow |

## Not built

| Idea | It would gain | Why not |
|---|---|---|
| The lattice on followers | 2.5-3.4 µs: 25-29% of the sealers' samples, and 4% of a leader's machine with its tunnel | A header would name an older block's root. Checkpoints, rejoin, corrections, `verify` and restores each rest on a block's own, in about 20 files |
| A cheaper lattice, such as AES in place of BLAKE3 | Perhaps 2, by a count of instructions | Every chain would have to scan its state at one block to change over, and keep both for its old blocks |
| Admission on its own thread | At most 1.5 of the executor, and no CPU | It shares the windows with each job's turn. For `checkout` the cores bind first |
| Lanes' plans on another thread | About 2.5 of `mix`'s executor, and no CPU | A run would have to keep the keys and digests that a plan found. It is the next step for `mix`, whose executor and cores both bind at about 80,000-90,000 |
| Affine additions for signatures | About 0.8, by a count | Equal points, which one transaction sent twice makes, need a case of their own |
| Repeating only the part of a path that a changed value reaches | About 1.3 of the executor, by its profile | It needs a new argument that results are exact |
