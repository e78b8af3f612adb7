# Returning memory was what made an overload feed itself

## The problem

On nine machines every thread's CPU for a payment grew by half within minutes of a peak, and the rate fell. Three clues were in the eighth run's output:

- Its long run peaked at 1.1 GiB with a 200 MB cache. That is cache + 896 MiB, where the allocator turned *eager*, and each thread returned every page that it freed.
- It stayed eager until it was under cache + 800, which a busy node never is.
- An overloaded leader used 3.9 of its 8 cores, yet a block of 5 ms' work took 25 ms to seal.

The ninth run's profiles agreed. The leader's machine had:

| | `mix` at 40,000 | `mix` at 60,000 | `checkout` offered 100,000 |
|---|---|---|---|
| Resident MiB beyond the cache | 726 | 803, after a peak of 896 | 808 |
| Page faults a second | 7,000 | 46,000 | 80,000 |
| TLB shootdowns received a second, on all cores | 700 | 6,000 | 11,000 |
| Samples in shootdowns, interrupts' exits and faults | 3% | 4% | 12% |

A shootdown waits for every core, and so for any that the host has taken away. It was the applier's largest function, and the executor's second. That is not all of the growth: other tenants also took 14% of that machine.

## Options

Five nodes on a very busy machine, with a 200 MB cache, were offered `checkout` at 20,000 a second. [Each follower had its own way](../experiments/returning-memory), forced on. These are single runs, from the 10th second to the 40th.

| Run | Way | Resident MiB at the end | Page faults a second |
|---|---|---|---|
| 1 | Seldom, as with room to spare | 734 | 4,200 |
| | The same, and objects over 64 KiB in an arena of their own | 744 | 4,300 |
| | Eager | 644 | 26,400 |
| | One thread returns all every 100 ms | 583 | 15,300 |
| 2 | Eager | 635 | 22,100 |
| | Every 100 ms | 596 | 13,200 |
| | **The same, and the last 32 MiB of large objects are reused** | 637 | 9,000 |

About 500 MiB were live. **Eager lost on memory too,** probably because only a return makes threads give up their empty pages, and an eager node made none.

## The decision

| Beyond the cache | Before | Now |
|---|---|---|
| Over 768 MiB just after a return | | Recent blocks are halved for a minute, which frees 84 MiB |
| Over 800 | A return each second | |
| Over 864 | | A return, at most every 100 ms |
| Over 896 | Eager, until under 800 | |
| Over 928 just after a return | | Eager as well, only while it is over |

An overload of `mix` with three look-ups, on four nodes that lacked CPU, peaked at cache + 997 MiB, before recent blocks were halved. Heavy reads peaked at + 863, deep calls at + 763 and floods of logs at + 592. Each ran once, at a follower.

**Halving the recent blocks is not shown.** In that overload, twice each, a follower had 2.7 and 2.4 faults a receipt with it, and 2.9 and 2.6 without. Peaks were + 879 and + 885, against + 761 and + 967, and followed the number of receipts.

**One machine shows next to no gain in the rate.** [The runs in turn](stage-costs.md) lasted 22 s, and only the old build's first reached the line. That one fell to 5,900 a second with three times the faults, but its host was busy too.

## Wrong guesses

- **That blocks leave dirty memory which nearly empty pages then hold.** Keeping large objects apart changed nothing.
- **That reusing large objects would end the faults.** It ends a third. The rest were not traced.
